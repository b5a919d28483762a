# Half a minute beyond one gateway's pace stopped every gateway's readings for over a minute

**Found** by a checker, which was a model. The fix for [gateways-queue-widens-a-kills-doubts](gateways-queue-widens-a-kills-doubts.md) caused it, and no release has it.

**How it showed.** In a cluster of three shards, one gateway heard 400 readings a second for 35 s, at the default `--gateway-rate`. After 20 s, another gateway's readings stood still for 72 s. 666 of them came late and stayed in doubt. Release 0.6, which has no pace, took at most 0.2 s.

**Cause.** Once 2,048 readings of a shard were queued, the next one was not set aside. It still waited behind its gateway's whole queue, and its shard waited for it.

**Fix.** That limit is undone, since the bug that it mended needs a kill as well, and harms only the busy gateway's readings. Most of those come late and stay in doubt anyway. The shards still wait once 65,536 readings are set aside.

**Tests.** `netserver.TestAQueueThatIsLongerThanAShardSendsAheadHoldsUpNoShard` and `TestFinds/overloaded-gateway-stalls-forwarding`.
