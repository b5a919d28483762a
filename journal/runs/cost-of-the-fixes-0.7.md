# What the fixes of release 0.7 cost the main job

`METERS=1000000 benchmarks/run.sh main` ran on db888d70 and on 2828a878 in turn, with the new seeds 71300 to 71302, on 32 cores of an AMD EPYC that ran nothing else. Its host had other tenants.
Every audit was clean, and no report was refused.

| measure | 0.6 | 2828a878 |
|---|---|---|
| Recovered | 98.9, 98.9 and 98.9% | 98.8, 98.9 and 98.9% |
| CPU for each report, µs | 41.3, 42.1 and 50.8 | 42.2, 42.9 and 42.4 |
| A node's most memory, MB | 1,516, 1,342 and 1,428 | 1,502, 1,457 and 1,503 |
| Delivery at p99, ms | 204, 188 and 237 | 188, 187 and 186 |
| Failover, ms | 228, 310 and 418 | 275, 282 and 314 |
| The whole command, s | 84, 81 and 75 | 93, 84 and 87 |

The third run of 0.6 was short of CPU. In the other two pairs the fixes cost about 2% of CPU, which is within the spread of the runs.
The whole command took 3 to 12 s longer. In two runs it waited longer for the second passes after the import, which was not traced.

The same was done for a3dd6f19, which has the fixes of erasure, kept frames, blind repair and meters' accounts, with the new seeds 82400 to 82402. Every audit was clean.

| measure | 0.6 | a3dd6f19 |
|---|---|---|
| Recovered | 98.9, 99.0 and 98.9% | 99.0, 99.0 and 98.9% |
| CPU for each report, µs | 38.9, 38.9 and 45.3 | 38.8, 45.6 and 37.9 |
| A node's most memory, MB | 1,458, 1,135 and 1,418 | 1,290, 1,416 and 1,221 |
| Delivery at p99, ms | 185, 183 and 192 | 184, 188 and 183 |
| Failover, ms | 274, 262 and 296 | 217, 270 and 281 |

The two runs near 45 µs were short of CPU. These runs show no cost.

And for 8f5efe85, which has the fixes of failovers, of second passes, of clocks and of former AppSKeys, with the new seeds 95700 to 95702. Every audit was clean.

| measure | 0.6 | 8f5efe85 |
|---|---|---|
| Recovered | 98.9, 98.9 and 98.9% | 98.9, 98.9 and 98.9% |
| CPU for each report, µs | 38.3, 38.7 and 38.2 | 38.8, 36.1 and 40.4 |
| A node's most memory, MB | 1,500, 1,156 and 1,456 | 1,246, 1,366 and 1,215 |
| Delivery at p99, ms | 185, 186 and 183 | 184, 182 and 186 |
| Failover, ms | 233, 212 and 241 | 276, 285 and 249 |

The CPU's medians differ by 1%, which is within the spread. The failover was 8 to 73 ms longer in each pair, which was not traced.

This job has no agent, forwarder or `sync`, so it says nothing of their fixes. [With 27 million meters](../where-the-time-goes.md#against-release-06), f0254dc2 showed no cost either.

## The last fix, at full size

`benchmarks/run.sh main` ran with 27 million meters on db888d70 and on 8333503d in turn, with the new seeds 96800 to 96802. Every audit was clean, and no report was refused.

| measure | 0.6 | 8333503d |
|---|---|---|
| Recovered | 99.1, 99.1 and 99.1% | 99.1, 99.1 and 99.1% |
| CPU for each report, µs | 45.1, 48.1 and 45.0 | 38.9, 63.3 and 48.7 |
| A node's most memory, GB | 5.87, 5.85 and 5.87 | 5.85, 5.91 and 5.88 |
| Delivery at p99, ms | 193, 203 and 192 | 189, 286 and 299 |
| Failover, ms | 454, 500 and 392 | 440, 466 and 513 |
| How late the load generator was at p99, ms | 7, 7 and 6 | 6, 26 and 69 |
| Seconds for which the host withheld processors | 6, 4 and 353 | 1, 123 and 79 |

The median of the CPU is 8% higher, and two runs delivered later. But the host withheld CPU from both of those, and their load generator was late too. In the one pair that it left alone, the new code took less. So these runs neither show a cost nor rule out one of some percent.

## The testers' scripts

On 5a254174, the 156 scripts of bugs that earlier releases had fixed all passed. Of the 164 in `experiments/finds`, 160 ended as listed, with 14 at a time beside those.

- `agent-back-and-forth-says-done` did not show its bug, and showed it in two more runs on an idle machine.
- `pooled-pg-restore-holds-readings` showed a bug that was not yet listed.
- `handover-before-upgrade-takes-reports` could not run, since it made a rolling upgrade from 0.5. It now stops all nodes first.
- `restore-beside-0.6` lacked the program of 0.6.
