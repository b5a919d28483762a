# Deep backlogs and second passes on starved cores

[The sixth check](sixth-release-check.md) saw verdicts of 12.6 s in `backlogs`, and second passes of 18 minutes in `ranges`. Its program was not kept, so those runs were written again, as [the release check's](../../experiments/release-check/README.md) `deep` and `ranges`.
Each has 3,000 reports a second. Two or three such clusters shared two cores, often with a compiler, so no two runs were starved alike. The builds were of 3f3d1d7e with more logging, and the waits after the load were changed. Every run is listed.

## Deep backlogs

| seed | slowest verdict, s | result |
|---|---|---|
| 102; 108; 107 again | 7.3; 6.4; 8.1 | Passed. |
| 103 | 6.2 | **Failed**: 59% of the late pairs were recovered when it ended, and the check asks for 60%. |
| 104; 105 | Not known | **Failed**: an erasure gave up, which ends the run. In 105, two shards often had no leader. |
| 107 | Not known | **Failed**: 11,072 clean reports [still waited for their readings](../bugs/deep-kept-backlog.md), and the subscription had ended. |
| 106, with about a fifth of a core for each node | 10.5 | **Failed**: 55 verdicts were late, recovery was low, and the subscription ended twice. Some reports waited seven minutes for their acknowledgements. Every acknowledged clean frame got its reading, though 34 came after the check had stopped waiting. |
| A control beside that, with 40,000 even meters | 9.5 | **Failed**: recovery was low. It had a quarter of the refusals. |

Verdicts were late only where the nodes were so starved that the control nearly missed the deadline too. That is `T7`, which now has a test with starved nodes. A deep backlog makes it worse. In a profile of run 106, the groups' turns took 37% of the time and the search 35%, with no single cause.

**An erasure** goes to every shard several times under one ticket, which any new leader voids. In run 104 its tries took seconds each, and the faults left no such calm, so it was aborted about 25 times in three minutes. A consumer's registration needs a ticket too, and `tail` gave up on that as it started.
That is listed as `elections-restart-an-erasure`. A call that went on under a new ticket could undo a later one, so no quick mend was seen.

## Second passes

| build | frames that found no room | from the import until all clean frames had readings |
|---|---|---|
| As it was | | A fault of the new scenario ended the run. |
| As it was | 2,056 | 10 minutes, of which one node [rested for four](../bugs/failed-round-rests-for-minutes.md). |
| With no rest after one failure | 551 | About 5 minutes. |
| And with rounds that end with their terms | 816 | Under 4 minutes, but for one frame. |

The runs differ too much to measure the gain. The last **failed** for that frame, which was the newest of a `plain` meter, and was still kept. The meter sent no further frame that could confirm it.

I suspected the node that was wiped in that second, but no fault is needed. The frame came during the import, while its range's room was full. Such a frame is only held, and is kept when its hold ends, after the import's look at its address.
Only that look may believe a lone `plain` frame by its imported counter. The shard's tests show just this wait, and that the meter's next frame ends it, as do 16 hours of silence with or without elections. The run's disks were no longer there to confirm the order of its entries.

It is listed as `held-plain-frame-misses-import`. A second look like the import's should mend it, but would give other kept frames another chance to match, so it needs a check of the risk first.

## Whether a running subscription ends

The `deep` scenario kills and restarts a `tail` every few seconds, so each subscription that "ended" may have been one that gave up as it started. The runs' logs are gone.
To check that, three nodes with 12 shards were stopped for about nine tenths of the time, in spells of up to 2.5 s, for four minutes, at 700 readings a second. A subscription that was running waited for up to 76 s at a time, and went on. One that was started meanwhile gave up, which is `elections-restart-an-erasure`. That is one run, with no deep backlog of kept frames.
