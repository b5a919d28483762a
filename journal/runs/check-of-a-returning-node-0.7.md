# A check of the wait of a returning node

A model that wrote none of them checked 8f45ddc3, the test's wait in dad2e7c7, and the tests of 9324017f and 88d9aab2. The machine was busy.

## The cold sessions' test was wrong

Without the wait of 2 s, seed 4 of `TestAColdSessionDeliversItsBacklogWhateverBecomesOfItsShard` failed. Each replica's clock was printed at every entry.

1. The leaders of both shards stamped an entry just before the leap of 169 hours, and it reached their followers just after it.
2. Both handed over at their next turn, before they had logged another entry.
3. A new leader counts from the last entry's arrival, so the shards' clocks went on from 968 hours. They ended at 1,041 instead of 1,210, and the sessions' seven days never passed.

Every node was suspended for that time, and [a shard's clock may stand still](../../docs/promises.md) while all its nodes are stopped. That only keeps sessions and records for longer.
The test took every leap to count. `goCold` now waits until each shard's usual leader leads, before all of its leaps, and the fixed wait is gone. No check has changed.

That draws the seed anew. So the condition was also put before the last leaps alone, which leaves the failing run the same up to there. It held 0.3 s later, the clocks reached 1,210 hours, and the run passed.
The coincidence is rare: 42 other restarts with a leap soon after lost no time, with or without the condition.

## The returning node

Three real nodes had 6 shards and 60,000 meters. These are the seconds from node 1's start until a new station, which knew only that node, had its receipts. The control is the same program without the change.

| node 1 returns | with the change | without it |
|---|---|---|
| After SIGTERM, and after SIGKILL | 0.6 and 0.6 | 0.4 and 0.4 |
| 0.05, 0.2 and 0.5 s before node 2 is killed | 0.6, 0.6 and 1.0 | 0.4, 2.1 and 0.8 |
| Emptied, behind 4 Mbit/s that the station shares | 15, 20, 23, 24 and 34 | 3, 15, 17, 18 and 19 |

The emptied node opened its door after 4.1 to 6.8 s, against 1.7 to 4.2 s, and long before its rebuild had ended. The rest of that wait is probably [the full link](../bugs/full-link-delays-commits.md), and was not traced.
So such a station does pay for the change. A rolling restart under load took as long with it as without it. Both programs delivered each of 1,630 readings once.

By a reading of the code, readiness cannot come later: its first pass needs every replica ready and every shard in reach, which ends the wait at the same look. No Kubernetes cluster was run.
The node asks whether a peer is fit to lead, and not whether its door is open. So it also waits beside peers that are all draining, for the same 2 s at most. That was not run.

## Tests without their fixes

`TestAStandbyIsNoLoadButHearsTheNews` and `TestANodeThatReturnsLeavesStationsToOthersWhileItCatchesUp` fail without theirs.
`TestAPeerIsToldAtTheNextPulseThatItIsLost` passed without its fix, because a usual ping fell on the very pulse that it looked at. It now tries all ten pulses between two pings, and nine fail without the fix.
