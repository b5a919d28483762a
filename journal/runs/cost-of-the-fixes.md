# What the fixes cost the main job

`benchmarks/run.sh main` ran on 94be405 and d78682b5 in turn, with the seeds 10801 to 10803, on a quiet machine of 32 cores. That is 27M `lean` water meters in a storm, with a node killed.
No run refused a report, or had a wrong, repeated or missing reading.

| | 94be405 | d78682b5 |
|---|---|---|
| Recovered, % | 94.1, 94.1, 94.1 | 94.0, 94.1, 94.1 |
| CPU for a report, µs | 54.3, 49.3, 48.9 | 64.1, 62.7, 64.1 |
| A node's memory, GB | 6.33, 6.32, 6.33 | 9.59, 9.56, 9.57 |
| Acknowledgement p99, ms | 137, 129, 123 | 267, 158, 253 |
| Delivery p99, ms | 206, 238, 218 | 509, 339, 509 |
| Failover, ms | 281, 383, 321 | 535, 544, 456 |

The memory matches the 117 bytes a session of the [rings](../bugs/L1-backlog-too-old.md) and the accounts' new table. The CPU has not been traced to any one fix.

## The later fixes

The same job ran with `METERS=2700000`, at the same rate, on 94be405 and 11b74a75 in turn, with the seeds 20811 to 20813. Again nothing was refused, wrong, repeated or missing.

| | 94be405 | 11b74a75 |
|---|---|---|
| Recovered, % | 94.0, 94.0, 94.0 | 94.0, 94.0, 94.0 |
| CPU for a report, µs | 42.7, 46.6, 45.3 | 50.1, 51.2, 52.1 |
| A node's memory, GB | 2.00, 2.00, 2.02 | 2.28, 2.32, 2.29 |
| Acknowledgement p99, ms | 120, 118, 115 | 114, 115, 114 |
| Delivery p99, ms | 198, 200, 198 | 174, 174, 175 |
| Failover, ms | 303, 338, 276 | 242, 304, 353 |

It ran again on 03077ee7, with the seeds 30821 to 30823, and with the same clean audits.

| | 94be405 | 03077ee7 |
|---|---|---|
| Recovered, % | 94.0, 94.1, 94.1 | 94.1, 94.1, 94.1 |
| CPU for a report, µs | 44.8, 42.0, 42.7 | 51.9, 49.0, 50.8 |
| A node's memory, GB | 2.00, 1.98, 2.01 | 2.30, 2.30, 2.28 |
| Acknowledgement p99, ms | 118, 114, 117 | 118, 116, 118 |
| Delivery p99, ms | 199, 196, 198 | 177, 174, 175 |
| Failover, ms | 354, 223, 303 | 276, 346, 345 |

## All the fixes, at 27M meters

The whole job ran on 94be405 and a708a1d8 in turn, with the seeds 40831 to 40833. The host was short of CPU during the third pair, above all for 94be405. Nothing was wrong, repeated or missing.

| | 94be405 | a708a1d8 |
|---|---|---|
| Recovered, % | 94.2, 94.1, 94.1 | 94.0, 94.0, 94.1 |
| CPU for a report, µs | 44.8, 42.7, 59.5 | 69.9, 61.6, 63.6 |
| A node's memory, GB | 6.28, 6.31, 6.28 | 9.76, 9.74, 9.74 |
| Acknowledgement p99, ms | 123, 120, 213 | 589, 168, 190 |
| Delivery p99, ms | 218, 202, 323 | 653, 331, 294 |
| Failover, ms | 313, 351, 465 | 632, 617, 467 |
| Refusals | 0, 0, 0 | 4,324, 0, 0 |

So in the two quiet pairs a report took 56% and 44% more CPU. That has not been traced.

`METERS=2700000 RATE=10000 DURATION=4m benchmarks/run.sh disk` ran once on each of 94be405 and 046dcd0f, side by side on a crowded machine, with the seed 40841. These are a replica's bytes for a report, in each minute but the first.
They vary too much to show a small change. The bytes stored match the 67 that [a longer run](thirty-minutes.md) gave before the fixes.

| | 94be405 | 046dcd0f |
|---|---|---|
| Stored | 28, 53, 60 | 67, 69, 67 |
| Written | 196, 177, 236 | 166, 186, 250 |
