# A stop at the end of a round left a gateway's queue unsent

**Found** by a tester, which was a model. The fix for [returning-station-stalls-forwarding](returning-station-stalls-forwarding.md) caused it, and no release has it.

**How it showed.** One gateway had 1,500 readings waiting for its pace, and the cluster was 60 ms away. SIGTERM came just as the cluster listed them.
The forwarder exited with 0 within 0.1 s, and neither it nor the next sent 829 of them. They stayed in doubt. If the signal came a second later, it sent all.

**Promise.** docs/forward.md, "Network server": a stop waits for such readings.

**Cause.** Only `Subscriber.drain` waited for them, and a stop that came after it, and before the next round, passed through no other. That gap is up to 250 ms of every 5 s.

**Fix.** `Subscriber.finishQueue` waits for them after the last round, however that has ended.

**Test.** `TestAStopThatComesBetweenTwoRoundsWaitsForTheQueue`.

**Script.** `experiments/finds/testdata/edge/stop-between-rounds-drops-queue`.
