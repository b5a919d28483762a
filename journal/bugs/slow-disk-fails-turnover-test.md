# A slow disk fails `TestLateReadingsStopNoShardWhileAnotherWaits`

**Found** by a tester, which was a model. The test failed in one of 18 runs on a busy machine, and no log was kept.

**How it showed.** With each sync of the nodes delayed by `strace`, it passed all four runs at 200 to 300 ms, failed one of two at 500 ms, and failed all four at 600 to 900 ms.
The station and a plain reader went on, while the forwarder sent nothing for 4 s at the end of a round. That this also failed the tester's run is likely, but not proven.

**Cause.** By the code, a shard confirms, lists its doubts, is claimed twice and advances before the next round has a reading. Those commits come in a row, and the pause measured about seven syncs.
The test took that pause for a wait for the shards that have no majority.

**Fix.** The test's nodes keep their data in `/dev/shm`, if that has room. Its limit, timing and workload are the same.
It still fails when either wait of [waiting-shard-stalls-all-forwarding](waiting-shard-stalls-all-forwarding.md) is put back to 5 s.

**What else was tried.** None of 110 runs on four cores failed. Up to 24 ran at once, some beside 100 busy loops, and some with a node, the forwarder or the test paused for 1.3 s. The longest pause in readings was 2.5 s.

**What remains.** The product is unchanged. On disks that take half a second to sync, a round that late readings end still pauses the forwarder for about 4 s.
