# An empty node never joined over slow links

**Found** by a model that tested clients' histories under faults on 94be405.

**How it showed.** With round trips over 250 ms, a node with an empty data directory said without end that no other node answered.

**Cause.** Each try to get the topology had a new connection and 1 s, and takes about four round trips.

**Fix.** A try has 10 s. Once it has some topology it ends within a second, so a dead server delays nobody for longer than before.

**Test.** `TestATopologyIsAwaitedOverLongRoundTrips`.
