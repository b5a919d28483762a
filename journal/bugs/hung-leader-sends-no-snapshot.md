# A leader whose reads hung sent no snapshot

**Found** by a model that read the core of 001dc447. It was then shown in the simulation, and not on real nodes.

**How it showed.** A leader's reads of its feeds hung, while its writes worked. A returning node got no snapshot, although the third node could have sent one, and no alert said why.

**Cause.** The snapshot waited for the read without end, and kept the shard from making checkpoints. Only reads that failed made a node unfit.
The first test passed without the hand-over: under load the simulated node soon stops leading for another reason. It now stops the load first.

**Fix.** A snapshot or an export gives up a read after 10 s. A node with any read of a feed that old hands its shards over, and raises an alert.

**Tests.** `TestANodeWhoseReadsHangStopsLeading` in the simulation, and `feed.TestNoCopyWaitsForADiskThatHangs`.
