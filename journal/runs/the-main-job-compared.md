# The main job, against the last release and the baseline

The job is 27M meters and 30,000 packets a second in a storm, on three nodes of 4 cores, with one killed. Commit ea74dc6 ran on one half of a quiet 32-core machine, and the older program on the other half at the same time.
The halves were swapped in the second of three rounds, and each round had a new seed. Running them in turn would have taken twice as long, and side by side both meet the same disturbances from the host.
Each program played its own load, with its own default count of shards: 12 now, and 48 in d50e014. Every audit was clean.

| three runs each | d50e014, `lean`, water | ea74dc6, `lean`, water | 96ee495, `lean`, random | ea74dc6, `full`, random |
|---|---|---|---|---|
| Recovered, % | 94.1, 94.1, 94.1 | 94.1, 94.1, 94.2 | 27.4, 27.4, 27.5 | 72.2, 72.2, 72.2 |
| Airtime | 0.69 | 0.69 | 0.88 | 0.74 |
| CPU, µs a report | 61.9, 59.5, 61.9 | 50.1, 48.8, 49.5 | 62.4, 59.3, 57.8 | 44.4, 45.4, 44.9 |
| Delivery, median, ms | 55, 54, 54 | 80, 80, 81 | 45, 116, 65 | 73, 74, 74 |
| Delivery, 99th percentile, ms | 201, 213, 205 | 226, 202, 210 | 490, 627, 435 | 512, 515, 512 |
| Failover, ms | 594, 567, 610 | 315, 282, 292 | 1,188, 1,103, 798 | 289, 311, 359 |
| Refused | 0 | 0 | 610, 1,186, 0 | 0 |
| Peak memory, MB | 6,372, 6,375, 6,411 | 6,297, 6,319, 6,305 | 3,354, 3,359, 3,369 | 5,804, 5,820, 5,816 |

Against d50e014, a report costs a fifth less, failover takes half as long, and recovery is the same. The median delivery is 26 ms later, which the longer pulse pays for the CPU.
The baseline needs less memory because it keeps no history.

Earlier in the round this job took 6,560 to 6,590 MB with 48 shards. Both [shrinking the tables at different moments](../dividing-a-shard.md) and the 12 shards came since, and these runs do not say how much each gave.

`lean` with random payloads was not run again. Its 64% in the README is d50e014's figure.
