# Outages, with the lost readings traced

These are the cases of `benchmarks/run.sh outage` on 1b5a7611, with the seeds 84011, 84012 and 84013. The tracing used 71001. [Backlogs](../backlogs.md#the-readings-that-were-still-lost) has the two causes that it found, and the figures before their fixes.
The benchmark was run directly, with the script's flags and a hook that wrote out each transmission's copies and fate. The three nodes and the load shared 4 cores, and each run began while the last one waited for its second passes.
**Every audit was clean,** no spool gave up a report, and no pass was still owed at the end.

| case | recovered, % | of about | live recovered, % | cleared, s | killed, s | wait for the passes, s |
|---|---|---|---|---|---|---|
| `live` | 98.21, 98.33, 98.30 | 6,000 |  |  |  |  |
| `hour` | 98.53, 98.51, 98.46 | 16,000 | 98.8, 98.2, 98.7 | 13, 14, 15 |  | 46, 50, 46 |
| `hour-kill` | 98.52, 98.43, 98.50 | 16,000 | 98.7, 98.1, 98.3 | 12, 11, 12 | 5.0, 5.1, 5.1 | 36, 54, 71 |
| `day` | 98.79, 98.65, 98.64 | 19,000 | 98.2, 97.6, 99.0 | 26, 22, 25 |  | 16, 20, 18 |
| `day-kill` | 98.78, 98.69, 98.68 | 19,000 | 98.8, 97.6, 99.1 | 23, 20, 17 | 8.6, 8.5, 8.2 | 19, 87, 42 |
| `gap` | 94.05, 94.41, 93.47 | 4,000 |  |  |  | 12, 40, 17 |
| `rejoin` | 98.21, 98.33, 98.38 | 4,000 | 98.6, 98.5, 98.4 |  |  | 68, 79, 83 |

Each kill came when 33 or 34% of the backlog had been acknowledged. A drain has only 350 to 1,100 live readings with no clean copy, so one run's live figure is good to about a point.
The gap is 4.2, 3.9 and 4.8 points below live, so it meets its goal of 5 with little to spare.

These runs say nothing about waits. The nodes pace a backlog by the 4 cores that each believes it has, so the load generator starved, and live delivery's 99th percentile was 0.2 to 3.6 s in the drains.
A rejoin fails about 2 million tag trials, against 16,000 for the same traffic without one. That was so before the fixes too, and was not traced.

## Copies that make a whole frame

On ca0658d6, 6 of 10,554 readings with two complementary copies once ended as `too_damaged` after an outage of 35 s.
In these 21 runs, 26,938 readings had no clean copy and were heard by several stations. In 20,181 of them every byte was right in some copy, and 16,073 of those were in runs with a backlog. **None of the 20,181 was lost.**
The runs with and without a kill share their seeds, so those 16,073 are about 8,000 transmissions, each played twice.
Four of the others were lost. They are two transmissions, each played twice, whose copies had 7 and 15 damaged bytes in common.

The old run's data is gone, so its cause is a guess. That release had no second pass, and copies that came far enough apart never met. `TestSpooledCopiesOfOneTransmissionMeet` covers that now.

## A drain's profile

`perf` sampled the three nodes for 15 s while they drained an hour of 300,000 meters from 600 stations, on the same shared cores.

| work | share of the nodes' CPU, % |
|---|---|
| Applying entries, of which traces and bookmarks are 4.5 | 25 |
| Packing and writing feeds | 11 |
| The search | 8 |
| Keeping the index of senders | 8 |
| Leaders | 9 |
| Fitting models, mostly the distant ones that a drain's first seconds bring | 6 |
| Reading feeds back for the auditor | 5 |
| Checkpoints | 4 |

All but the fitting and the bookmarks is what a live report costs too. The 8 minutes need 2.8 times the rate, and no part offers a clear gain, so nothing was changed. **That goal is still missed.**
