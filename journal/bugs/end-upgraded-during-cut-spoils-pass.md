# An end of a cut link that was upgraded during the cut spoiled second passes

**Found** by a model, as a tester of the fix for [relay-to-older-node-is-lost](relay-to-older-node-is-lost.md), which caused it. No release has it.

**How it showed.** The link between nodes 1 and 2 was cut, and then node 2 was upgraded, as the last of three. Late copies of 400 frames came. Once the link was back and no pass was owed, 356 had a reading, in both of two runs. With the cut after the upgrade, all did.

**Cause.** Node 1 remembered node 2 as running 0.6, and left it out of its gatherers. Node 3 saw two upgraded peers, took the gatherers for agreed, and ended its passes, though some copies never met.

**Fix.** No node remembers another's release. Each says in its beacon which of its peers would ignore a relayed message, so an end of the link knows what the node in between knows. That also serves a node that starts during the cut.

**Cost.** The beacon has a new field, `hears_older`, which is empty once all are upgraded. Release 0.6 ignores it.

**Test.** `server/routing`: `TestNothingIsRelayedToAnOlderNode`.
