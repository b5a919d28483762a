# In a restored cluster, removals made verdicts late

**Found** by a model that tested the registry on e74a7c1b, as real processes. It came with [an earlier fix](lost-home-orphans-sessions.md).

**How it showed.** With 4M meters on two shards, 200 removals at once put verdicts 15 s after their acknowledgements. A replay of 400 calls that disabled devices made that 21 s.

**Cause.** After any fork, and for good, each such call had every replica of every shard pass over all its rows.

**Fix.** The leader of a home that has forked takes one census. It reads every shard's sessions in pages, and lists those that it lacked. They are listed as struck, since nothing says in which order they came.
The home stores which fork the census followed, and its children inherit that. Until then a removal ends the listed sessions, and asks to be repeated. Followers and replays skip the pages, and an erasure's search.
A restore gets a census too, since its backup may be from just after a loss. The rows that it adds only to close counters are left out, or a put would take over their blank settings.

**Cost.** Each home reads every shard once, and its meters' sessions go through its log once. Removals of its meters wait for that, and so for every shard. A head has 8 bytes more.
In one run of the tester's case, the 200 removals took 0.08 s, and the slowest verdict 5.3 s.

**Test.** `registry.TestAfterItsCensusARemovalNeedsOnlyItsMetersShards`, and the others in its file.
