# Level 5 against level 4, in the main job

The fixes of level 5 had to leave the main job with a clean audit, and with no fewer readings recovered. They did, in each of three pairs of runs. With a smaller fleet, a later commit recovered 0.01 points less than level 4 on average.

The job is 27M `full` water meters and 30,000 packets a second in a storm, on three nodes of 4 cores, with one killed. Commits ca0658d6 (level 4) and 716ca6c8 (level 5) ran in turn, the older first, on an otherwise idle 32-core virtual machine (AMD EPYC, 128 GiB).
Each ran from its own checkout, and so under its own load generator. The seeds were 61801, 61802 and 61803, and there was no warm-up.

    SEED=61801 PROFILE=full benchmarks/run.sh main

These are all six runs, in the order of their seeds. Every audit was clean: no reading was wrong, repeated or missing, every report was acknowledged and got its verdict, and no node crashed.

| | ca0658d6 | 716ca6c8 |
|---|---|---|
| Readings with no clean copy | 290,723; 291,189; 291,856 | The same |
| Of those, recovered | 287,531; 286,344; 289,086 | 288,008; 288,111; 289,172 |
| Recovered, % | 98.90; 98.34; 99.05 | 99.07; 98.94; 99.08 |
| Airtime | 0.679; 0.680; 0.678 | 0.679; 0.679; 0.678 |
| CPU for a report, µs | 64.8; 78.3; 56.0 | 57.6; 73.8; 65.6 |
| A node's peak memory, MB | 9,764; 9,718; 9,764 | 9,839; 9,833; 9,844 |
| Failover, ms | 482; 1,702; 377 | 468; 1,072; 598 |
| Reports refused at least once, of 2.7M | 4,513; 10,263; 0 | 0; 0; 0 |
| Acknowledgement p99, ms | 714; 3,302; 135 | 134; 464; 159 |
| Delivery median, ms | 81; 341; 74 | 76; 102; 80 |
| Delivery p99, ms | 688; 3,226; 229 | 176; 621; 190 |
| Slowest verdict, s | 5.3; 5.4; 5.2 | 5.2; 5.4; 5.3 |
| Failed tag checks | 314,263; 115,492; 332,677 | 352,517; 281,147; 358,803 |
| Sending the 54M earlier readings, s | 115; 103; 139 | 142; 155; 131 |
| The whole command, s | 304; 264; 312 | 340; 376; 328 |
| The whole command's CPU, load generator included, s | 2,356; 2,172; 2,734 | 2,773; 3,246; 2,640 |
| The load generator's lateness p99, ms | 8; 582; 6 | 7; 105; 7 |
| The machine's cores waiting for the host, s in all | 2; 366; 258 | 291; 998; 25 |

## What the runs show

The host was short of CPU during the second pair, and the load generator was late on both sides. That pair says little about either program.

Level 5 recovered more in every pair, but this is no evidence of a better repair. The two larger gaps come from runs in which level 4 was overloaded and refused reports. In the third pair the gap is 86 readings, or 0.03 points.

The median CPU for a report is 65.6 µs against 64.8. Each program's own runs differ by more than a quarter, so a small change would not show. Failover varies too much to rank the two as well.

Two things were worse, and neither has been traced.

- A node's peak memory was 75 to 115 MB higher in every pair, which is about 1%.
- By the medians, the whole command took 12% longer and 18% more CPU, and the earlier readings took 24% longer. Those are clean reports, sent as fast as the cluster takes them, so the most that a cluster takes may have fallen.
  In the third pair, however, level 5 sent them sooner and used less CPU, and in the other two it waited far longer for the host. `benchmarks/run.sh peak` on both programs would settle it, and was not run.

## A later commit, with a smaller fleet

Commit 9f61ff36 then changed how the search follows a referred copy. So ca0658d6 and c6112bd1, which has that change, ran a smaller job in the same way, with the seeds 61811 to 61813. The whole job was not run again.

    SEED=61811 METERS=1000000 DURATION=15s KILL_AT=5s PROFILE=full benchmarks/run.sh main

Every audit was clean, and no report was refused.

| | ca0658d6 | c6112bd1 |
|---|---|---|
| Readings with no clean copy | 145,272; 146,073; 145,964 | The same |
| Of those, recovered | 143,824; 144,598; 144,572 | 143,811; 144,600; 144,534 |
| Recovered, % | 99.00; 98.99; 99.05 | 98.99; 98.99; 99.02 |
| CPU for a report, µs | 48.3; 48.2; 44.9 | 47.0; 54.0; 46.6 |
| A node's peak memory, MB | 1,607; 1,653; 1,661 | 1,725; 1,688; 1,687 |
| Failover, ms | 318; 348; 212 | 286; 229; 283 |
| Acknowledgement p99, ms | 122; 137; 114 | 119; 128; 119 |
| Delivery p99, ms | 168; 173; 162 | 166; 170; 166 |
| Sending the 2M earlier readings, s | 6.3; 5.5; 5.4 | 5.0; 5.9; 5.0 |
| The whole command's CPU, load generator included, s | 239; 217; 208 | 210; 240; 209 |
| The machine's cores waiting for the host, s in all | 1; 4; 1 | 1; 26; 0 |

Level 5 recovered 13 fewer, 2 more and 38 fewer readings. That is less than the seeds differ by, but no seed was run twice on one program, so these runs cannot tell such a gap from chance.
At this size the earlier readings were no slower, and the whole command took no more CPU.
