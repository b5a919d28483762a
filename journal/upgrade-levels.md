# Changing a shard's rules while nodes are upgraded one at a time

**Problem.** This release changes what applying an entry does: counters inside a jump stay open, twins share counters,
unverified frames are kept. A node of 62d01fb stops at an operation that it does not know, and worse, would apply a known
one by the old rule, and so give another feed at the same offsets.

| option | why not, or why |
|---|---|
| Stop the cluster to upgrade | The docs promise a rolling upgrade |
| A new operation for each new rule | The old node still stops at the first one. Something must hold them back |
| Each leader asks its followers' release | A shard can later move to an old node, and a follower may be down |
| An operator's command to finish the upgrade | One more step to forget, and the faults stay until it is run |
| A level in the topology, raised when every node's beacon has it (chosen) | No step. A dead node holds it back until it is removed |

A shard learns the level from its log, never from the topology, so that a replay gives the same result. The entry's own
version byte is the signal, which needs no extra commit and cannot be reordered with what depends on it.

The old rules must stay in `Apply` for as long as old logs can be replayed. That is the cost, and it is why they are kept
as small as they can be.
