# A check of each report's own time

This is an independent check of `ReportBatch.gaps_ms` (ead15a9a), of the fix to far searches (329f6abe), and of four changed tests. It found no fault in either change.
The probes are in [check-of-report-times.patch](check-of-report-times.patch).

## The changed tests

These verdicts come from reading.

| test | verdict |
|---|---|
| The simulation's `checkCatchesUp` | It is looser, and rightly so. Each put at an owed address gives another 20 s, since it begins the searches again. Tries must still go on every 5 s. A stamp that is handed on to the leader's own `Put` would count as a put too, but that can happen only 15 times. |
| `TestRefusalsHoldBackWhatTheyName` | It is as strict. It has the same four cases, on a fake clock, and also requires that each report is sent once. It no longer goes through a socket or `OnRefusal`. |
| `formerNode.GetTicket` in `barred_test.go` | It is as strict. A ticket's request is empty, and keys and reports still count. |
| `TestASchedulerThatOutlivesItsClusterDoesNotKeepThePlace` | It is as strict for its subject. Both schedulers must pass `Shelf.check`, so a false sign of life stops both. It no longer shows that the new scheduler stores a backup, which `TestALostSiteThatReturnsStoresNoBackupOverItsSuccessors` does. |

## The gaps

| what was tried | result |
|---|---|
| Real nodes got 24 batches by gRPC, with the largest, least, alternating and random gaps, offsets in place of gaps, and too few or too many | All 1,440 readings were in the feed, also after all nodes were killed. |
| A real agent sent 960 reports again after a restore, twice | The readings' times moved by up to 22 and 29 ms. On 3315c11d they moved by up to 519 and 513 ms. |
| The simulation's stations were made to send gaps, and were excused only for each report's own wait | 487 runs with single faults and 492 with overlapping ones passed, from seed 91000000. |

The rest was only read. The grouping of copies, the risk budgets, second passes and the counts of retries all took their times from each stored report already. The lane goes by the first report, as documented, and a refused report's gap still counts.

**What the simulation leaves unchecked.** Its stations date a batch by its oldest report, and it excuses the readings that an erasure then takes. So it could not have found this bug, and would not see it return.
The audit never compares a reading's time with when it was heard, so the fault tests would not either. Only the tests that came with the change guard it. The stations were left as they are, since gaps may change every seed's run.

## The cost

`reweave sim run --scenario normal --profile full --meters 100000 --rate 3000 --stations 180` ran on three real nodes, each commit in turn with its own player. The first three pairs took 30 s and the others 20 s, on five crowded cores. Every audit was clean.

| | 3315c11d | 83ca62c6 |
|---|---|---|
| CPU for a report, µs | 147, 142, 124, 164, 155, 160 | 151, 125, 132, 165, 168, 160 |

The means differ by 1%, and the pairs by up to 12% either way. The recovered shares agreed to 0.1 of a point.

**The stored bytes were not settled.** In such short runs the feeds' files varied by a third or more between like runs, in either direction, probably by what was yet to be written. It needs `benchmarks/run.sh disk`.

## Far searches

By reading, each frame's position is still one from which its address is due, and frames stay in the order of their positions. The fix's test fails without it.

One weakness beside it is not fixed. A frame that finds its station's search at its address full is left out until that search is over, and under a flood it may never be. Its later search is unpaid, so it then waits for savings.

| a meter's lone frame, 20,000 counters ahead | result |
|---|---|
| On real nodes, with no flood at its address | It was delivered within 0.4 s, in both runs. |
| On real nodes, while the same station sent a stranger's 200 frames a second to that address for 20 s | It had not been delivered 50 s after the flood, in both runs. |
| On the shard's rig, with its keys coming in a flood of 24 s | It was delivered after 2 h 13 min, with time passing in steps of an hour. |
| The same, but 74 hours pass in an instant during the flood | It expired, with the fix and without it. With no flood it was delivered. |

The last row is no proof of a loss on real nodes, since the leap leaves the leader no time to work. It was not traced further. By reading, a loss takes a flood at one address that outruns the search until the frame's three days are nearly up, and a meter that sends nothing else that is found.
