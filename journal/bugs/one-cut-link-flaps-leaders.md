# One cut link made a shard change leaders without end

**Found** by a model that tested clients' histories under faults on 94be405.

**How it showed.** With four or five nodes and one link cut, a shard had a new leader every 0.6 s.

**Cause.** Each node balances the leaders over the nodes that it finds fit. The ends of the link left each other out, and the others did not.

**Fix.** A node takes the fitness of a peer that it does not hear from [the other nodes' beacons](cut-link-evicts-a-node.md), so all balance alike.

**Test.** `TestOneCutLinkMovesNoReplicaAndNoLeader`.
