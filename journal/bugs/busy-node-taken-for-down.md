# `status` took busy nodes for down

**Found** [on twelve machines](../runs/growth-on-twelve-machines.md). In the simulation, a status that took 3 s gave "unavailable: 2 of 3 nodes answer, and 2 of 3 shards take reports", while every shard took them.

**Cause.** A node had a second to give its status. Otherwise it was down, and its shards had no leader. `cluster remove` went by the same test, and so would have barred a busy node without draining it.

**Fix.** Whether a node runs is the mesh's verdict, as it is for elections. A node that the mesh hears gets 4 s. After that it is `slow`, and its beacon tells which groups it leads and whether its disk is full. A go-between answers in the same way.
While a node is slow, nothing is said of silent or missing stations, since they may be on it. `remove` and `replace` treat it as running.

A longer wait alone would only have moved the limit. Calling it slow after one second would have left its figures out of most statuses of a busy cluster.

**Cost.** A status that is asked for just as a node loses power takes about 2 s, where it took 1. One across a choked link takes up to 4 s before a go-between is asked. The dashboard's poll now waits 20 s and not 5, to cover that.

**What remains.** A node so starved that all its peers' meshes have lost it is still called down. Its shards then elect other leaders too.

**Test.** `TestStatusTellsABusyNodeFromOneThatIsDown`. The twelve machines were not run again.
