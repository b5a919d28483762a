# Every run against 62d01fb

Two series, each on a fresh 32-core AMD EPYC virtual machine that ran nothing else. The commits took turns, with no warm-up, and each played
with its own `sim run --cores-per-node 4`. The baseline, 96ee495, was not run again. "Late" is the generator's lateness at p99. Waits are in ms, and CPU in µs a report.

## The main number (6729c22)

    reweave sim run --json --scenario storm --meters 27000000 --rate 30000 --duration 30s --cores-per-node 4 --kill-at 10s \
        --profile P --seed S [--payloads water-log-1h.jsonl --serve-flags='--history-bytes 2GB']

No run had a violation, a wrong or doubled reading, or a refusal. Each had 2.66M reports, and 292,000 transmissions with no clean copy.

| run | seed | recovered, % | airtime | peak MB | CPU | receipt p99 | delivery p99 | slowest verdict | failover | failed trials | import, s | late |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 62d01fb | 9100 | 64.40 | 0.764 | 3,670 | 51.7 | 64 | 198 | 5,249 | 382 | 3,142,287 | 34 | 5 |
| | 9101 | 64.30 | 0.764 | 3,678 | 49.0 | 60 | 150 | 5,270 | 352 | 3,111,933 | 25 | 4 |
| | 9102 | 64.35 | 0.764 | 3,667 | 52.4 | 72 | 186 | 5,275 | 377 | 3,139,349 | 27 | 5 |
| `lean`, random | 9100 | 64.42 | 0.764 | 5,760 | 48.4 | 234 | 374 | 5,519 | 854 | 2,485,334 | 46 | 5 |
| | 9101 | 64.37 | 0.764 | 5,748 | 46.5 | 133 | 458 | 5,389 | 747 | 2,434,066 | 44 | 5 |
| | 9102 | 64.46 | 0.764 | 5,756 | 44.5 | 148 | 467 | 5,565 | 822 | 2,460,419 | 44 | 5 |
| `lean`, water | 9100 | 94.10 | 0.689 | 6,552 | 62.1 | 133 | 499 | 5,325 | 698 | 1,587,202 | 53 | 6 |
| | 9101 | 93.99 | 0.689 | 6,534 | 65.7 | 134 | 538 | 5,265 | 528 | 1,453,562 | 50 | 8 |
| | 9102 | 94.08 | 0.689 | 6,538 | 66.0 | 130 | 509 | 5,287 | 536 | 1,598,758 | 46 | 7 |
| `spread`, water | 9100 | 98.98 | 0.678 | 6,537 | 58.1 | 130 | 458 | 5,270 | 666 | 563,253 | 44 | 6 |
| | 9101 | 99.02 | 0.678 | 6,554 | 53.4 | 126 | 448 | 5,183 | 489 | 560,308 | 49 | 5 |
| | 9102 | 99.00 | 0.678 | 6,523 | 62.2 | 131 | 480 | 5,262 | 559 | 555,657 | 46 | 8 |

All six water runs exceeded the limit of 6,500 MB. [history-on-the-cluster.md](../history-on-the-cluster.md) has the cause, and the one run after its fix: 6,329 MB, on seed 9202.
Delivery's p99, the failover and the import are all worse than in 62d01fb.

## Heavier loads (7bc2ce0)

This machine's host was busy. Its cores waited 139 to 538 s in all for the host's during each commit's turn, against 2 to 33 s in the first series. The series was not repeated.
All runs are `lean`, and none had a wrong or doubled reading.

`--scenario storm --meters 9000000 --noise 0.25 --rate 90000 --duration 30s --kill-at 10s --drain 10s`, with 10.7M reports:

| run | seed | recovered, % | refused | never acknowledged | receipt p99 | slowest verdict | failover | CPU | peak MB | late |
|---|---|---|---|---|---|---|---|---|---|---|
| 62d01fb | 9110 | 28.0 | 4,347,167 | 1,744,379 | 33,587 | 6,742 | 36,304 | 30.0 | 1,750 | 6,193 |
| | 9111 | 26.5 | 4,749,437 | 1,623,856 | 34,406 | 5,911 | 36,503 | 32.2 | 1,757 | 1,311 |
| | 9112 | 29.9 | 4,700,111 | 1,391,043 | 34,816 | 5,593 | 36,474 | 34.2 | 1,753 | 360 |
| random | 9110 | 63.9 | 0 | 0 | 445 | 5,580 | 910 | 24.3 | 3,530 | 43 |
| | 9111 | 63.8 | 865 | 0 | 576 | 5,666 | 3,365 | 24.0 | 3,604 | 25 |
| **audit failed** | 9112 | 55.8 | 155,715 | 0 | 7,782 | 6,021 | 6,267 | 25.6 | 3,781 | 65 |
| water | 9110 | 40.0 | 994,232 | 516,880 | 31,539 | 6,363 | 34,786 | 34.0 | 4,063 | 1,057 |
| | 9111 | 53.3 | 339,737 | 0 | 25,190 | 7,287 | 32,146 | 32.9 | 4,084 | 122 |
| | 9112 | 58.6 | 349,905 | 0 | 24,269 | 6,712 | 29,887 | 31.8 | 4,157 | 47 |

The failure, the only one of the series, was one `mislabelled` record. Its details were not kept, so it may have been a verdict or a reading. [ten-times-fernmoor.md](../ten-times-fernmoor.md#left-open) has another, which was put down to
a collision in the auditor's hash. Two make that less likely: see [audit.md](../audit.md#two-mislabelled-records).

The water runs are far worse than [those with 3M meters on an idle host](../search-in-overload.md). Whether the host or the larger fleet did that was not separated. In two of them the generator was nearly on time.

The same with random payloads and `--rate 250000 --duration 20s --kill-at 5s --drain 2s --timeline 5s`, with 19.7M reports. Rates are thousands a second, in each 5 s:

| commit | seed | delivered | rebuilt | recovered, % | refused | slowest verdict | late |
|---|---|---|---|---|---|---|---|
| 62d01fb | 9110 | 22, 71, 122, 122 | 5.9, 9.7, 11.8, 10.1 | 7.5 | 11.4M | 5,377 | 11,338 |
| | 9111 | 111, 88, 102, 113 | 10.1, 8.4, 10.6, 10.6 | 10.8 | 10.4M | 5,598 | 4,489 |
| | 9112 | 84, 67, 85, 103 | 8.5, 6.9, 8.8, 7.9 | 6.1 | 11.3M | 5,564 | 11,076 |
| 7bc2ce0 | 9110 | 123, 83, 91, 105 | 8.7, 19.6, 14.0, 17.0 | 13.3 | 7.5M | 7,306 | 1,868 |
| | 9111 | 76, 57, 69, 72 | 7.8, 11.6, 5.4, 8.7 | 6.4 | 9.0M | 6,827 | 14,287 |
| | 9112 | 98, 56, 66, 73 | 5.7, 12.1, 12.7, 5.1 | 7.5 | 8.7M | 7,247 | 6,488 |

`--scenario normal --meters 2000000 --rate 30000 --duration 20s`, and JetStream with one stream. Nothing was refused, and the generator was 4 to 8 ms late. Cells are seeds 9110, 9111 and 9112:

| | CPU | receipt p99 | delivery p99 | recovered, % |
|---|---|---|---|---|
| JetStream | 50.8, 52.1, 52.9 | 140, 326, 205 | | |
| 62d01fb | 33.4, 36.1, 45.4 | 45, 46, 56 | 60, 60, 67 | 48.2, 48.2, 47.9 |
| 7bc2ce0 | 43.2, 49.4, 45.4 | 123, 124, 123 | 65, 74, 66 | 48.2, 48.2, 47.9 |

The same at `--rate 340000 --drain 2s`, on seed 9110 alone, for lack of time:

| | accepted, thousands a second in each 5 s | refused, of 20.1M | receipt p99 | CPU | recovered, % | late |
|---|---|---|---|---|---|---|
| 62d01fb | 592, 717, 928, 960 | 302,112 | 7,578 | 11.5 | 44.8 | 3,981 |
| 7bc2ce0 | 591, 638, 643, 635 | 2,371,599 | 14,746 | 17.0 | 32.2 | 6,259 |

`sim score` on 3 s of water meters at 5,000 packets a second, fed by a pipe from `sim generate`. Logs this short charge cold caches to few searches:

| | lost transmissions | recovered | mean µs | longest µs |
|---|---|---|---|---|
| normal | 625, 618, 629 | 571, 564, 566 | 119, 152, 136 | 1,406, 2,090, 2,388 |
| storm | 4,856, 4,864, 4,850 | 4,563, 4,599, 4,551 | 101, 117, 100 | 1,921, 2,506, 2,200 |
