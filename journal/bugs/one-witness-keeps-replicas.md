# In a cluster of four, a node that reached a single peer kept its replicas for ever

**Who found it.** A tester, which was a model, showed it on real processes of a6eb697c, while it tested the fixes of replication.

**How it showed.** Node 4 lost its links to nodes 1 and 2, and was never marked dead. When node 1 died much later, 4 of 16 shards stopped.

**The cause.** [The fix for one cut link](cut-link-evicts-a-node.md) counted a silent peer as up if half of the others heard it. Among four nodes, that was one witness.

**The fix.** A single witness counts only if it hears all the rest.

**The test.** `TestASilentPeerCountsOnlyIfMostHearItAndThereIsAWayRound`.
