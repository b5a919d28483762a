# A shard that had lost every replica began again in an old era

**Found** by a model that tested the operator's tools on ca96bc93.

**How it showed.** In a cluster that had been restored, all three nodes of a shard were lost, and the loss was accepted. Stored cursors were refused. When the lost nodes returned, their history won, and 180 of 400 readings from after the loss vanished.

**Cause.** Only a group's own replicas knew its era, so empty ones began era 1.

**Fix.** The topology records the newest era of any shard. The metadata group's leader takes it from the terms in which shards are led, which covers restores, accepted losses and clusters from 94be405 alike.
Before a group is forced, every empty replica of it is told that era, and whichever begins the group goes above it. A cursor from before a feed's first era now goes on at its start, since it can have had none of its records. Shards confirm such a cursor from level 4 on.

An era from the time of day needs no record, but gives offsets over 2^53, which JSON readers round. The highest era in reach misses a shard that is lost for the second time.

**Test.** `TestAShardThatLosesEveryReplicaAgainBeginsInALaterEra`.

**Open, as part of `second-loss-overruled`.** An era is recorded only while the metadata group can commit. If a shard loses every replica before that, the other nodes' disks are as if the era had never begun, so it can be begun again. That case has no test of its own.
The record is a change of the topology, so after an accepted loss it too makes that [outrank a returning node's](overruled-node-brings-old-topology.md). That breaks no promise, since the operator has given that node's changes up.

**Ending.** A [named history](../named-histories.md) records its era on every survivor before any group restarts, with no need of the metadata group. `TestNoEraIsBegunTwiceWhileTheMetadataGroupIsDown` covers the case.
