# A forwarder with too few connections escapes a new share's fence

**Found** by the author of [the fence](../mqtt-proof-and-fencing.md), and staged with Mosquitto by a tester. Both were models.

**Cause.** If the broker allows fewer connections than there are shards, one shard's readings go under another's client id. A successor with a smaller share logs in only under its own ids, so that connection lives until the other shares start.

**No fix was tried.** A share that used every id would cut off its live neighbours, and put their readings in doubt. To log in anew for each shard would take a login and a call to the cluster for each batch.

**Test.** `TestANewShareCutsOffAForwarderThatHadFewConnections` is expected to fail.

**Fixed.** A forwarder with too few connections now uses a second set of ids. Each new holder logs in once with all of that set, so it cuts off such a predecessor whatever its share was, and never touches a neighbour that has all its connections.
A neighbour that also has too few is cut off once, which lists what it had in flight. If that were done at every connection, two such shares would cut each other off for ever.

Ids that name the share would have spared that neighbour, but a successor would have had to try every share that there could have been: 78 logins for 12 shards, and 1,176 for 48.
Mosquitto 2.0.11 allows more connections after it has refused some. So the test of `max_connections` found no limit while those logins came first.
