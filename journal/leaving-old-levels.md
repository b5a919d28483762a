# Leaving the old levels

## The problem

Four known issues came from serving old releases. `L12` and `T3` were the rules of levels 2 and 3, which stayed in force until an operator made an upgrade final. The other two are in their own files:
[a replay to 0.3's client](bugs/U14-earlier-consumer-misreads-erasure.md), and [a rotation that 0.4 began](bugs/reissue-after-step-two.md).

## The choice

The mesh admits only this release and 0.5, and both read level 4. So below that level the cluster kept a way back to releases with which this one cannot run anyway.
Now any node of this release raises the cluster to level 4 as soon as the metadata group has a leader, and its leaders acknowledge no report until then. The old rules are only replayed.

| considered | why not |
|---|---|
| Refuse reports until every node runs this release, and then go to level 5, as a review proposed | A cluster of 0.5 may be at level 2 or 3. Its rolling upgrade would stop the service, and end the way back unasked |
| Refuse to start below level 4, and have the operator finalize with 0.5 | A restore of an old backup would need the old program |
| Raise only when every node answers, as `finalize` does | With one node down, a sound majority would take no reports. A node of 0.4 that returns is refused at its handshake, and harms nothing |
| Let only the metadata group's leader raise it | That may be the last node to be upgraded |
| Raise without looking at the nodes | A node of 0.4 that is connected to one of 0.5 would be sent entries that it cannot read. This release never hears such a node, so it asks those that do |

The stored clusters of levels 2 and 3 were each started with 0.5, rolled to this release, back, forward again, and made final. Both went to level 4 with the first node, and served all 1,582 readings after every step.

**Cost.** The simulation's runs that start at level 2 or 3 now test only the raise. The frozen logs and the shard's own tests still cover those levels' rules.

That level 5's own fixes wait for `finalize` is what a way back means, and `docs/upgrade.md` says so.

## The first run of `TestUpgrade` with level 5

It went there and back, and then failed. It expected the last release to go on running on an old disk in a final cluster, as 0.4 did. But 0.5 asks for the topology after 3 s alone, finds level 5, and exits with its message.
The test now requires that exit and that message, and still that there is no panic.
