# A forwarder with too few connections escapes a new share's fence

**Found** by the author of [the fence](../mqtt-proof-and-fencing.md), and staged with Mosquitto by a tester. Both were models.

**Cause.** If the broker allows fewer connections than there are shards, one shard's readings go under another's client id. A successor with a smaller share logs in only under its own ids, so that connection lives until the other shares start.

**No fix was tried.** A share that used every id would cut off its live neighbours, and put their readings in doubt. To log in anew for each shard would take a login and a call to the cluster for each batch.

**Test.** `TestANewShareCutsOffAForwarderThatHadFewConnections` is expected to fail.
