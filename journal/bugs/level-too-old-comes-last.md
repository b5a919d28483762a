# `status` blamed the network for a node that was too old

**Found** by a tester, which was a model, on a cluster at level 3 with one node each of 0.4, 0.5 and 0.6. The first advice was "Mend the network between them, and stop no node meanwhile", though stopping the old node is the remedy.
`level_too_old` came third, and named no node.

The code showed more. The cluster's state was that of the first problem, so the link hid `unavailable`. A shard that an upgraded node led was counted among those that take reports, though it refused them all.

**Fix.** That problem comes first, and names the nodes. Such a shard is unavailable, and the cluster's state is that of its worst problem.
`TestANodeThatHoldsTheLevelBackIsNamedBeforeTheLinksThatItLacks` covers it.
