# After an accepted loss among five, a survivor can fill its disk, and `cluster discard` refuses to free it

**Found** by a model, as a tester of release 0.6.

**What it takes.** Rarer. Three disks of five are lost while unconfirmed readings take a little under half of each disk, and the loss is accepted.

**How it showed.** The second survivor waits "for room on this node's disk" for good. The advised `cluster discard` fails with "nothing was deleted, since node 2 is not ready". With one shard it stays at "discarding this replica's data", and fills its disk again every second or two.

**Cause.** A survivor's overruled replica is saved before it is rebuilt, and the copy did not fit. `DiscardSetAside` served only a node that was ready, which this one could not become.

**Fix.** Only the shards of an undone split need a ready node. Any node now deletes its snapshots, and the same word lets the replicas that wait for room go on with no copy. An alert tells of those, so the command lists them first.

**Not done.** A replica that has nothing which the best lacks is still saved. It cannot tell that from its own log.

**Test.** `TestAnOverruledReplicaWithNoRoomForItsCopyWaitsForTheOperatorsWord`, `TestANodeThatIsNotReadyDiscardsItsSnapshotsButNoShard`, and `TestFinds/set-aside-never-fits`.
