# A link between nodes that kept breaking, or stayed cut, held second passes until it was sound

**Found** by models, as testers of the fixes for cut links.

**How it showed.** With a link down for 2.5 s of every 4, passes were still owed after a minute, where release 0.6 ended them in 10 s. A link that stayed cut held the passes of both its ends.

**Cause.** Each change of the way to a node may lose strays, and so raises `Searcher.Dropped`. The way changed twice in every 4 s, so no search counted as whole.
A round also called other nodes only directly, and an end of a cut link could not know that all chose the same gatherers.

**Fix.** Once a link has been down for 0.3 s while a third node heard both ends, its relay stays until it has been sound for 10 s. A round calls each node by that same way (`for_node`).
Each node's answer says which nodes it has in reach and which groups it leads, so a round sees that the gatherers agree, and finds a leader behind the cut.

**Cost.** Strays take a second hop for 10 s after a link is mended. The peers' protocol has three more fields, which 0.6 ignores, so a cut link to a node of 0.6 still holds passes.

**Tests.** `routing`: `TestALinkThatKeepsBreakingChangesTheWayOnce`. `experiments/finds`: `TestFinds/flapping-link-holds-passes` and `TestFinds/cut-link-holds-passes`.
