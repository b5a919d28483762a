# Leads about mending a store, which are limits that the manual states

A model listed these from the manual. Each was checked against the code and its tests, and none was changed.

| lead | what was found |
|---|---|
| Kafka's loss of over an hour of traffic stops the forwarder. | It refuses and says why, and passes over nothing (`TestALossBeyondEveryAnchorIsNotPassedOver`). The cluster may have deleted those readings, so the gap is the owner's to accept. |
| On a compacted topic, a loss that is older than the lag can go unnoticed. | True (`TestCompactionExplainsAMissingReadingOnlyAfterItsLag`). The owner has allowed Kafka to drop that reading, and its absence looks the same. |
| A failover is mended only while the cluster has the readings. | Otherwise the forwarder exits and says so. No other copy exists. |
| Once the cursors are deleted, a shard's latest rows that were deleted on purpose are stored again. | True (`TestATableWithoutItsCursorsGetsAllThatTheClusterStillHas`). Nothing is left that tells them from lost rows, and skipping them could lose readings. An erased meter's do not return. |
| A Kafka consumer without `read_committed` sees repeats. | It reads aborted transactions, which a producer cannot prevent. |
