# A stopping forwarder counted as delivered what its successor had overtaken

**Found** by a tester, which was a model. The fix for [returning-station-stalls-forwarding](returning-station-stalls-forwarding.md) caused it, and the commit before that passes the script.

**How it showed.** A forwarder with a gateway's queue got SIGTERM, and another was started at once. A second after that had taken over, 100 of those meters sent their next frames through other gateways.
The first forwarder went on with its queue. The server acknowledged and dropped those 100 readings, and none stayed in doubt. Without the signal, all of them did.

**Promise.** docs/forward.md, "Late readings": a reading that reaches the server after its meter's next frame stays in doubt.

**Cause.** A stop ends the subscription, which is what tells of a takeover. The queued readings had been listed in an earlier round, and the settler, which no successor fences, settled each as it was acknowledged.

**Fix.** While it waits for its queue, a stopping forwarder asks every 100 ms whether the name is still its own. If not, it sends no more and leaves the rest in doubt.

**Cost.** Each question is a commit in every shard. A stop first lists the queued readings of its last round, and then settles them.

**Left.** By reading, it does not ask while it awaits the answers for the readings that are not set aside. That takes about a second, unless a shard is behind.

**Test.** `TestAStoppingForwarderLeavesItsQueueInDoubtOnceItHasASuccessor`.

**Script.** `experiments/finds/testdata/edge/stopping-forwarder-ignores-successor`.
