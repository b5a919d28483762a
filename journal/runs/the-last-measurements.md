# The third release's last measurements

These replace [an earlier series](against-the-second-release.md), after the work on [overload](../level-past-the-limit.md), [a storm's searches](../a-storms-searches.md) and [CPU](../winning-back-cpu.md).
The commits took turns with no warm-up, and each played with its own `sim run --cores-per-node 4`. Only the new one keeps its player off the nodes' cores, which favours it a little.
Waits are in ms, and CPU in µs a report. No audit had a violation.

## The final code (4761672)

The commands and the machine are those of c6252d9, below. A light check ran on four of the generator's cores during some of the main runs.

| run | seed | recovered, % | refused | peak MB | CPU | receipt p99 | delivery p99 | slowest verdict | failover | import, s | generator late, p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 96ee495 | 9501 | 27.5 | 15,640 | 3,374 | 67.0 | 819 | 1,018 | 6,678 | 835 | 34 | 124 |
| | 9502 | 27.6 | 0 | 3,367 | 71.6 | 560 | 525 | 6,906 | 1,452 | 39 | 11 |
| | 9503 | 27.5 | 0 | 3,361 | 71.1 | 323 | 294 | 6,632 | 1,127 | 35 | 6 |
| 62d01fb | 9501 | 64.4 | 4,259 | 3,665 | 56.4 | 211 | 410 | 5,459 | 880 | 45 | 6 |
| | 9502 | 64.4 | 0 | 3,684 | 54.4 | 79 | 234 | 5,356 | 480 | 35 | 4 |
| | 9503 | 64.2 | 0 | 3,669 | 50.4 | 60 | 210 | 5,327 | 436 | 32 | 2 |
| `lean`, random | 9501 | 64.4 | 0 | 5,778 | 51.3 | 135 | 330 | 5,280 | 658 | 53 | 3 |
| | 9502 | 64.5 | 0 | 5,813 | 49.6 | 213 | 275 | 5,265 | 566 | 41 | 2 |
| | 9503 | 64.3 | 0 | 5,798 | 50.3 | 248 | 266 | 5,279 | 539 | 42 | 2 |
| `lean`, water | 9501 | 94.1 | 0 | 6,459 | 62.4 | 187 | 480 | 5,268 | 622 | 52 | 2 |
| | 9502 | 94.0 | 0 | 6,391 | 63.6 | 570 | 1,139 | 5,266 | 594 | 46 | 107 |
| | 9503 | 93.9 | 498 | 6,460 | 72.6 | 678 | 954 | 5,671 | 1,963 | 36 | 245 |
| `spread`, water | 9501 | 99.0 | 0 | 6,501 | 55.6 | 124 | 178 | 5,226 | 539 | 40 | 3 |

With random payloads, CPU is now no worse than 62d01fb's, and failover is within its range. The import is slower, and `spread` passed the memory limit by 1 MB.

At 90,000 packets a second, with nothing else running:

| run | seed | recovered, % | refused | peak MB | CPU | receipt p99 | delivery p99 | slowest verdict | failover | import, s | generator late, p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 62d01fb | 9501 | 36.5 | 4,859,100 | 1,742 | 33.2 | 33,792 | 29,491 | 5,596 | 35,708 | 10 | 44 |
| | 9502 | 36.5 | 4,892,420 | 1,742 | 33.8 | 33,792 | 29,491 | 5,418 | 35,938 | 10 | 54 |
| | 9503 | 36.6 | 4,884,594 | 1,746 | 34.5 | 33,792 | 29,491 | 5,511 | 35,857 | 11 | 33 |
| random | 9501 | 64.3 | 7,130 | 3,580 | 23.9 | 736 | 1,466 | 5,544 | 3,896 | 15 | 4 |
| | 9502 | 64.3 | 2,937 | 3,607 | 24.3 | 445 | 1,139 | 5,557 | 3,593 | 15 | 3 |
| | 9503 | 64.2 | 13,833 | 3,602 | 24.7 | 851 | 1,357 | 5,467 | 3,498 | 15 | 7 |
| water | 9501 | 92.6 | 0 | 3,849 | 26.2 | 554 | 1,958 | 5,767 | 1,825 | 14 | 6 |
| | 9502 | 92.6 | 4,492 | 3,788 | 26.4 | 634 | 2,086 | 5,537 | 4,135 | 15 | 3 |
| | 9503 | 92.4 | 0 | 3,845 | 26.7 | 550 | 1,414 | 5,700 | 1,738 | 15 | 4 |
| 59b0358, random | 9501 | 64.2 | 0 | 3,676 | 25.1 | 579 | 2,291 | 5,815 | 1,783 | 15 | 4 |
| | 9503 | 64.0 | 21,250 | 3,661 | 23.6 | 870 | 1,997 | 5,698 | 4,257 | 15 | 79 |
| ef3bb8f, random | 9501 | 64.2 | 0 | 3,620 | 24.8 | 477 | 1,504 | 5,709 | 1,396 | 14 | 3 |
| | 9503 | 63.9 | 1,519 | 3,640 | 22.7 | 810 | 2,061 | 5,871 | 4,225 | 16 | 257 |

**"No refusal" is not met here,** though ef3bb8f met it three times on another machine. I suspected [the new handling of an import's memory](../failover.md#a-large-node-is-slow-to-die), and ran the two commits before it.
Each refused nothing on one seed. On the other each refused some, with a late generator. The final code refused some in all three runs, with a punctual one. So that change may cost something here, and two runs do not settle it.
It stays, since it shortens the failover at Fernmoor's own load. The next thing to try is its headroom rule alone.

## The main number (c6252d9)

The command is the earlier series'. This 32-core machine was slower than that one: 62d01fb took 61 to 64 µs here, and 49 to 52 there. So compare only within the table.
Each run had 2.66M reports.

| run | seed | recovered, % | refused | peak MB | CPU | receipt p99 | delivery p99 | slowest verdict | failover | import, s |
|---|---|---|---|---|---|---|---|---|---|---|
| 96ee495 | 9401 | 27.4 | 0 | 3,362 | 80.7 | 451 | 464 | 6,702 | 1,236 | 37 |
| | 9402 | 27.5 | 941 | 3,352 | 81.8 | 605 | 579 | 6,897 | 1,575 | 40 |
| | 9403 | 27.5 | 0 | 3,349 | 78.9 | 490 | 464 | 6,737 | 1,501 | 36 |
| 62d01fb | 9401 | 64.2 | 0 | 3,651 | 64.0 | 86 | 259 | 5,372 | 503 | 40 |
| | 9402 * | 64.1 | 0 | 3,663 | 60.7 | 339 | 467 | 5,394 | 925 | 41 |
| | 9403 | 64.3 | 981 | 3,671 | 61.3 | 150 | 374 | 5,668 | 760 | 38 |
| `lean`, random | 9401 | 64.2 | 0 | 5,763 | 68.8 | 403 | 496 | 5,796 | 1,265 | 44 |
| | 9402 * | 64.2 | 0 | 5,788 | 62.4 | 611 | 736 | 5,692 | **1,741** | 73 |
| | 9403 | 64.3 | 0 | 5,764 | 63.8 | 254 | 451 | 5,413 | 944 | 42 |
| `lean`, water | 9401 | 93.9 | 0 | 6,377 | 72.8 | 392 | 566 | 5,501 | 1,168 | 45 |
| | 9402 | 93.8 | 0 | 6,362 | 74.7 | 326 | 384 | 5,495 | 1,002 | 46 |
| | 9403 | 94.0 | 0 | 6,367 | 70.7 | 360 | 394 | 5,645 | 1,131 | 41 |
| `spread`, water | 9401 | 99.0 | 0 | 6,356 | 68.6 | 328 | 294 | 5,512 | 1,101 | 44 |

\* Tests were running on four other cores for part of the time.

Failover is slower than in 62d01fb in every pair. That was [traced later](../failover.md#a-large-node-is-slow-to-die).

## Heavier loads (ef3bb8f)

A fresh machine that ran nothing else. Its cores waited 14 to 47 s in all for the host's in each turn, a tenth of the earlier series'. So some of the gain over that series is the machine's:
62d01fb itself rose from 27 to 30% to 36%. The flags are the earlier series'. Cells are seeds 9301, 9302 and 9303.

| 90,000 packets a second | recovered, % | refused | receipt p99 | delivery p99 | failover | CPU |
|---|---|---|---|---|---|---|
| 62d01fb | 36.2, 36.4, 36.6 | 4.9M each | 33,000 to 34,000 | 29,000 to 30,000 | 35,000 to 36,000 | 34.1, 32.5, 32.3 |
| random | 64.2, 64.2, 64.3 | 0, 0, 0 | 342, 451, 451 | 909, 1,114, 1,005 | 1,212, 1,324, 1,625 | 24.5, 24.1, 23.9 |
| water | 93.1, 92.9, 91.7 | 0, 194, 8,714 | 395, 435, 704 | 1,254, 1,242, 1,856 | 1,181, 3,274, 3,527 | 25.9, 25.7, 25.8 |

The baseline was started on that storm once, on the other machine. It had not ended after 200 s, and was stopped.

At 250,000 packets a second, in thousands a second for each 5 s. The kill ends the first:

| commit | seed | delivered | rebuilt | recovered, % | refused, of 19.7M | slowest verdict |
|---|---|---|---|---|---|---|
| 62d01fb | 9301 | 133, 113, 82, 115 | 10.7, 8.2, 10.4, 11.2 | 12.1 | 10.4M | 5,639 |
| | 9302 | 138, 143, 133, 95 | 10.2, 9.0, 10.7, 10.9 | 12.1 | 10.5M | 5,543 |
| | 9303 | 93, 88, 105, 124 | 9.3, 8.2, 10.7, 11.9 | 10.4 | 10.4M | 5,752 |
| ef3bb8f | 9301 | 145, 107, 129, 112 | 23.0, 16.3, 25.1, 24.3 | 27.5 | 5.4M | 6,770 |
| | 9302 | 138, 98, 110, 130 | 19.0, 16.9, 24.0, 17.2 | 23.9 | 5.4M | 7,016 |
| | 9303 | 125, 86, 109, 107 | 17.5, 15.4, 23.3, 18.3 | 18.3 | 6.3M | 6,691 |

| a normal day | CPU | receipt p99 | delivery p99 | recovered, % |
|---|---|---|---|---|
| JetStream | 49.3, 50.2, 52.4 | 143, 116, 147 | | |
| 62d01fb | 32.0, 32.7, 34.3 | 44, 44, 44 | 58, 59, 59 | 47.9, 47.6, 48.0 |
| ef3bb8f | 35.5, 36.7, 39.0 | 123, 124, 123 | 62, 68, 62 | 48.0, 47.7, 48.0 |

At 340,000 packets a second. The generator was 0.8 to 4.6 s late:

| commit | seed | accepted, thousands a second in each 5 s | refused, of 20.1M | CPU |
|---|---|---|---|---|
| 62d01fb | 9301 | 807, 1,006, 956, 915 | 334,461 | 11.2 |
| | 9302 | 744, 828, 824, 764 | 762,444 | 12.6 |
| | 9303 | 711, 859, 843, 864 | 821,923 | 12.3 |
| ef3bb8f | 9301 | 809, 854, 845, 852 | 719,172 | 13.0 |
| | 9302 | 765, 828, 883, 851 | 997,495 | 13.3 |
| | 9303 | 792, 849, 800, 792 | 1,055,553 | 13.6 |
