# Beside a cut link, a shard with no leader made no second pass owed

**Found** by a model, by reading the fix for [waiting-shard-loses-repairs](waiting-shard-loses-repairs.md). Another confirmed it in the simulation.

**How it showed.** Among seven nodes with three replicas, a link was cut, and two nodes of a meter's shard were killed. Each end of the link held one copy of that meter's frame, with a damaged address.
In 3 of 10 seeds, no such frame ever got a reading.

**Cause.** An end of a cut link cannot see the leaders behind it, so a node with any go-between counted no shard as leaderless. But a go-between may be a mere bridge, which does not reach every leader.
Only the gatherer saw that its candidates got no answer, and it held neither copy.

**Fix.** A shard that is out of reach counts as led only if the go-between's beacon says that it has just heard from every leader (`server/routing/hampered.go`).

**Cost.** While so many links are cut that no peer of a node hears every leader, that node's unexplained copies are all searched again, though every shard may have a leader.

**Test.** The simulation's `TestRepairsOutlastAShardThatWaitsBesideACutLink` passes in 30 of 30 seeds with the fix. It runs four by default, and the fourth fails without it.
