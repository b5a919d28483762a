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

## Level 3: the operator says when

**Problem.** Raising the level as soon as the last node was upgraded took away the way back at the very moment when the new release
first ran everywhere. The documented way back, an empty directory under the old program, ended in a panic on the first entry of version 3,
after the operator had wiped a replica for it. So the fourth row of the table above was judged wrongly: forgetting a step is cheap to
guard against, with a problem in `status` and an alert, and a release that cannot be undone is not.

`reweave cluster finalize` now raises the level, and the loop that did so is gone. So are all the server's gates for level 1 (radio details,
notes, packed feeds, accounts, registration), because a rolling upgrade is owed only from the last release.

The harder part is refusing a node of the last release afterwards, since its code cannot be changed.

| option | result |
|---|---|
| Refuse it by the level in its beacon | Too late: a leader may send it an entry before its first beacon is read, and it panics |
| Refuse to give it the topology | Covers an empty directory, but not a restored one |
| Give it a topology that makes it exit | It would store that, and its message would be untrue |
| Name the release in the TLS handshake, by a second ALPN name (chosen) | Both ends know before any byte of the mesh is sent. The old node never becomes ready, and its peers and `status` say why |
| Put the level in the version byte of the `topology` file (chosen too) | That file is read first, so the old program exits on an upgraded directory with its own clear message |

From this release on, a node compares its cluster's level with its own, so the next upgrade needs neither trick.

A restored backup keeps its level. Raising it would have been simpler, but it would make an upgrade final without the operator's word.

`status` calls an unfinished upgrade degraded, because data-losing faults stay until it is final. That cannot be one of a node's own
alerts, which was the first idea: the last release's `status --nodes-only` prints those too, and its wait would never end while going back.
