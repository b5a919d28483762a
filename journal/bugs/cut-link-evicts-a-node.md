# One cut link took all of a node's replicas

**Found** by a model that tested the core on 94be405.

**How it showed.** The link between the only node of a zone and the metadata group's leader stayed cut. The node was marked dead, its replicas moved, and the loss of another zone then stopped every shard.

**Cause.** The leader went by its own verdict alone.

**Fix.** A beacon lists the peers that its sender hears itself. A node counts a silent peer as up if most of the peers that it hears say so, and names the link in an alert. One witness is not enough, or a node that reaches a single peer would keep its replicas for ever. Nodes of the last release list nobody, and so are no witnesses.

A second tester broke my first rule twice, on a6eb697c. Half was one witness among four nodes. And with two cut links among four, no node could be a go-between, and none was given up any more. So one witness must now hear all the rest.
Reports [now go round](two-cut-links-refuse-for-good.md) without one too.

**Test.** `TestOneCutLinkMovesNoReplicaAndNoLeader` and `TestASilentPeerCountsOnlyIfMostHearItAndThereIsAWayRound`.
