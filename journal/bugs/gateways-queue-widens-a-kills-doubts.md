# A kill leaves over 4,096 readings of a shard unsent, if a gateway is beyond its pace

**Found** by a tester, which was a model. The fix for [returning-station-stalls-forwarding](returning-station-stalls-forwarding.md) caused it.

**How it shows.** One gateway hears 400 readings a second for 35 s, at the default `--gateway-rate` of 100, in a cluster of one shard. After a kill, 10,503 readings are in doubt that no forwarder has sent, so they need a replay.
The commit before that fix left 1,840, and the next forwarder was owed the rest. Release 0.6, which has no pace, left 8. At 80 a second, it is 2.

**Promise.** docs/forward.md, "Readings in doubt": a kill leaves up to 4,096 readings a shard in doubt. Each is listed and kept, and none counts as delivered.

**Cause.** Readings that wait for their gateway's pace are set aside, so the shard is read faster than it is sent, up to 65,536 in all. Only the process knows which of those it has sent.

**Considered.** A limit for each shard would by itself not restore the bound, since the cluster sends 4,096 more after each round. To undo the fix would let an ordinary outage of one station stall every gateway again.

Having the next forwarder send the queue would need a commit before each of its frames, or it would repeat some.

**Tried and undone.** A shard's queue had at most 2,048 readings, and each round asked the cluster to send that many fewer ahead as were then queued. That kept the bound, but [a gateway beyond its pace then stopped all the others](overloaded-gateway-stalls-forwarding.md), with no kill at all.

**It is open.** To pass over a reading, a forwarder must list it. Both promises can be kept only if the cluster lists unsent readings apart from those in doubt.

**Script.** `experiments/finds/testdata/edge/gateways-queue-widens-a-kills-doubts`.
