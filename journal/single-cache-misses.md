# Single cache misses, and the cost that is left

## Problem

The targets were 1,200,000 reports a second on three nodes of 4 cores, half of JetStream's CPU with waits of up to 150 ms, and an idle node at 0.03 of a core.
[A longer pulse](a-pulse-that-follows-the-load.md) had reached 710,000 a second, 0.56 to 0.65, and 0.04. The profile was flat: no function of ours had over 2%.

## Where it stands

**The first target is missed, and the final code is over the second and the third.** The two releases ran in turn on a virtual machine that ran nothing else, though its host was shared.

| three runs each | d50e014 | 8f87ff4, with a pulse of 80 ms | 3a81753, with 72 ms | target |
|---|---|---|---|---|
| A normal day, µs a report | 36.3, 33.6, 33.4 | 25.2, 26.1, 24.3 | 28.0, 28.5, 28.2 | |
| JetStream beside it | 50.3, 51.5, 51.1 | The same runs | 52.5, 53.3, 52.7 | |
| Against JetStream | 0.72, 0.65, 0.65 | 0.50, 0.51, 0.47 | 0.53, 0.53, 0.54 | 0.5 |
| Receipt p99, ms | 122, 122, 122 | 124, 126, 124 | 115, 114, 115 | 150 |
| Delivery p99, ms | 62, 61, 60 | 126, 129, 126 | 116, 115, 118 | 150 |
| Peak memory, MB | 960, 991, 949 | 909, 950, 917 | 922, 929, 928 | No more |
| An idle node's cores | 0.13, 0.12, 0.12 | 0.040, 0.035, 0.035 | 0.037 in each | 0.03 |

The last column was measured 20 minutes after the others, while the host was slower. So its rise is partly the shorter pulse, which separate machines need for their p99, and partly the host.

| reports offered a second | code | for | result of each run |
|---|---|---|---|
| 930,000 | d50e014 | 15 s | It took 580,000 to 700,000, 790,000 to 870,000, and 640,000 to 720,000. It refused 1.7M, 0.2M and 1.1M of 14M |
| 930,000 | 3a81753, in turn with those | 60 s | **Not held.** It took 760,000 to 830,000, 730,000 to 820,000, and 800,000 to 900,000 in the first 15 s. It then fell to 400,000 to 800,000, and refused 15M, 15M and 11M of 56M |
| 1,200,000 | 3a81753 | 15 s | It took 660,000 to 830,000 |
| 900,000 | ade4e3b, half an hour earlier | 18 s | None refused, and a receipt p99 of 426 ms |
| 1,000,000 | ade4e3b | 18 s | None refused, and 864 ms |
| 1,110,000 | ade4e3b | 18 s | It took 910,000 to 1,310,000, and refused 79,000 |

Every audit was clean. The host's speed decides more than any change here. In the runs of 60 s it withheld 20 to 85 CPU-seconds, and the load generator took 20 µs a report where it had taken 15.
To see whether the code had become slower in between, I ran a build of each time side by side, twice, at half the scale. The later one took 14.2 and 13.9 µs, and the earlier 15.5 and 13.8. That shows no loss, though it could hide one of 5%.
One thing is unexplained. In a profile of the later build in deep overload, the router sent so many requests again that links took 5 points more. That may be why the rate falls once the nodes are behind.

## What the machine is like

These are nanoseconds for one read at a random place, from a loop in C.

| array | one after another | independent, in a tight loop |
|---|---|---|
| 4 MB | 130 to 160 | 3 to 5 |
| 128 MB | 200 to 360 | 11 to 12 |
| 1 GB | 310 to 510 | 13 to 21 |

So the third-level cache is of next to no use, and **a single miss costs as much as thirty that overlap**. One in each reading is a tenth of a follower's time.
The shard already read its large tables ahead. What it missed were the small ones, which I had taken to be in the cache: each is cold again by its shard's next turn.
A store that misses costs nothing until an atomic operation, or a load that cannot be forwarded, has to wait for it. So the profile blames that later line.

## Each change by itself

`BenchmarkSaturated` ran with one change taken out at a time. All builds ran at once on one core, on three cores side by side. A cell is the ratio to the build with every change.

| without | a follower | a shard in all |
|---|---|---|
| Reading small tables from end to end, once for each entry | 1.09, 1.12, 1.12 | 1.07, 1.12, 1.08 |
| Storing an entry's arrivals together | 1.14, 1.14, 1.14 | 1.08, 1.10, 1.09 |
| Reading a frame's fields in place, and only the word of its syndrome that is needed | 1.02, 1.06, 1.03 | 1.05, 1.09, 1.05 |
| Reading several varints in one call | 1.03, 1.03, 1.03 | 1.03, 1.03, 1.00 |
| Warming the middle line of a row too | 1.00, 1.02, 1.03 | 1.00, 1.02, 1.02 |

Together with smaller ones, they took a shard from 3.48 and 3.53 µs a report to 2.84 and 2.90, and a follower from 0.70 and 0.72 to 0.56 and 0.59. No format changed.
[An earlier trial](applying-an-entry.md) of storing arrivals later gained nothing. It stored them after each 64 operations, and this does so once for each entry. I did not test whether that is the difference.

| change on whole nodes | what it gains by itself |
|---|---|
| 12 shards in place of 48 | 18.8 to 16.7 µs at 325,000 a second, and 1,650 to 1,371 MB, in one pair on nodes of 2 cores |
| The changes to the shard above, with 12 shards | At 890,000, 1,040,000 and 1,200,000 offered: 16.6, 14.0 and 16.5 µs before, and 12.4, 13.3 and 13.3 after |
| A calm node's first limit grows with its cores | Before it, every run from 890,000 up refused reports, and fine timelines showed that this began in the first 0.4 s. Those stations then held back for 2 s, and the cluster began half a million reports behind |
| A node whose cores are full waits for siblings before it searches | Tried as the level Defer: 12.6 to 11.5 µs at 900,000, and 12.0 to 11.2 at 1,000,000, where the receipt p99 fell from 864 to 522 ms. A third pair was worse, on a slower host. Defer lost 0.7 points of recovery in the first pair, so the code has Batch, which was not measured by itself |
| Checkpoints gather their rows a column at a time, and find kept pages without a map | 5.2% to 3.9% of a profile |
| A leader takes 128 reports at a time, receipts are noted a station at a time, and due stations are warmed | Each is under 1% of a profile |
| No poll for new reading lengths, which ran 50 times a second | Nothing that the idle runs could show |

I had taken the slow start at the peak for page faults or for the import's checkpoints. A rest of some seconds after the import changed nothing, and nor did a tenth of the meters. A timeline in steps of 0.4 s showed the refusals.

## What did not help

| idea | finding |
|---|---|
| A sieve in front of the map of watched meters (df9e618) | 0.8% of a node with random payloads, and nothing with orderly ones. Taken out |
| Fetching no trace for a frame that the log has had (13a76d4) | Estimated at under 1%. Taken out |
| Varints read without branches | Twice as slow. Each length then depends on the last, where a branch is mostly foreseen |
| A build guided by a profile | 1% and 5% on the very benchmark that gave the profile, and earlier 0 to 1% on nodes |
| Other settings for the collector | Not tried: it is 0.5 to 1% of a node |
| Remembering frames whose entry is on its way, so that further copies need no tag check | Not built. From the profile it saves 1 to 2%, for another table |
| Timer slack for Go's monitor | 10 to 20% of an idle node, in two turns. It stays out, because it [delayed deliveries on two threads](winning-back-cpu.md#taken-out-slack-for-the-timers), which is what a calm node now has |
| Rarer checkpoints under load | Not built: up to 2%, for a longer replay |
| Slower ticks for quiet groups | Not built. Ticks and heartbeats are about a third of an idle node |

## The roofline

The shares are from `perf` on 93dd9b3, kernel included. The busy load is 445,000 reports a second on nodes of 2 cores, with 6 shards and 900 stations, which is the peak at half the scale.
The floors are µs a report for the whole cluster with warm caches, from microbenchmarks of d50e014.

| stage | floor at 90,000 a second | share of 27 µs | floor when saturated | share of 13 µs |
|---|---|---|---|---|
| Reading sockets, with TLS | 1.1 | 10% | 0.2 | 4% |
| Receipts | 1.5 | 14% | 0.1 | 5% |
| Admitting and routing | 0.1 | 3% | 0.1 | 4% |
| Leaders, with tag checks and writing entries | 0.3 | 11% | 0.3 | 18% |
| The log | 0.2 | 2% | 0.04 | 2% |
| Replication and links | 0.3 | 8% | 0.2 | 6% |
| Applying, on three replicas | 0.7 | 14% | 0.7 | 29% |
| Writing and packing feeds | 0.6 | 9% | 0.1 | 3% |
| The search | 0.6 | 9% | 0.6 | 11% |
| Serving feeds | 0.1 | 4% | 0.1 | 5% |
| Checkpoints | | 3% | | 5% |
| Fitting models | | 0% | | 2% |
| The scheduler, the collector and the rest | | 13% | | 6% |
| **All** | **5.5** | | **2.4** | |

1,200,000 a second needs about 9.3 µs. The best that a quick hour gave was 10.6, and a slow one gives 14 or more. Applying is still five times its floor, which counts only decrypting and three rows.
It also decodes the entry, keeps accounts and a trace, and writes two feeds, and none of those is over 4% of a node.
