# A pulse that follows the load, and what is left of the cost

## Problem

The targets were half of JetStream's CPU with waits of up to 150 ms, 1,200,000 reports a second on three nodes of 4 cores, a delivery p99 of 500 ms in the main storm, and an idle node at 0.03 of a core.
In d50e014 a normal day was mostly waking up: about 1,000 system calls and 87 context switches in each pulse of 20 ms. **Only the storm's target is met.**

| | d50e014 | now | target |
|---|---|---|---|
| A normal day, µs a report, in turn | 38.5, 40.0, 42.0 | 29.0, 33.8, 28.5 | |
| Against JetStream's 51.3, 51.9, 50.9 | 0.75, 0.77, 0.83 | 0.56, 0.65, 0.56 | 0.5: missed |
| Its receipt p99, ms | 123, 124, 125 | 197, 134, 123 | 150: missed once |
| Its delivery p99, ms | 63, 68, 68 | 134, 152, 127 | 150: missed once |
| Its peak memory, MB | 1,265 to 1,305 | 1,415 to 1,423 | |
| Reports a second with none refused | Refused 647,000 of 10.7M at 890,000 | 710,000, for 15 s | 1,200,000: missed |
| Delivery p99 in the main storm, ms | 480 to 1,139, earlier | 253, in one run | 500 |
| An idle node's cores, one run each | 0.13 | 0.04 | 0.03: missed |

That is commit 1a9dda8, with all other work of this release in it, and the storm a few commits later. With the changes below alone, peak memory was 1,200 to 1,292 MB. Nothing was measured on separate machines.

## Measuring

The machines were shared, and noisy. At the peak the host withheld from 5 to 160 CPU-seconds in a run, and one build cost from 12.9 to 16.2 µs a report within minutes.
So small changes were tried on one node of three, on each node in turn, which tells apart about 3%. Rows marked "one run" can show only a large effect.

## Kept

| change | what it gains by itself |
|---|---|
| A pulse of 80 ms at the top, with a second turn for leaders at 40; streams woken by their own shard; one goroutine reads all sockets | 42.8 to 36.2 µs, in one pair, with [AES on the stack](aes-on-the-stack.md). In a storm, 80 ms took 48 µs and 40 ms took 60 (one run each), for 24 ms more at delivery's p99 |
| No pulse when idle, and tickers on round times of day | Nothing that one run could show on crowded cores: 0.13 before and after. An idle node's receipts take 15 ms. It is what lets one thread suffice |
| One thread when idle, and two when calm | Idle: 0.14 to 0.08 of a core, tried as nodes of one core. A normal day: 1.7% |
| Three threads more than cores, when pressed | Nodes used 11.4 of their 12 cores, where every run without stopped at 10.4 to 10.8 |
| Packing is put off once the cores are 88% busy | Writing feeds is 16% of a busy node while it packs, and 5% while it mostly does not. At 710,000 a second, receipts' p99 was 344 ms against 442, in one pair with other changes between |

**The second turn is what lets the pulse be long.** A rebuilt reading needs two entries, and one reading in fifty is rebuilt, so those set the p99. With one turn a pulse, a trial at 50 ms had a p99 of 122 to 140 ms. With two, 80 ms has the same.
It replaced starting a repair before its entry commits, which was not built: that would save one commit of about 10 ms, where the wait was for the next pulse.

**Why threads sat idle at saturation** is inferred. A goroutine in a blocking call keeps its place until Go's monitor takes it, and on a busy node the monitor looks only every 10 ms.

## What did not help

| idea | finding |
|---|---|
| A timer slack of 0.3 or 0.5 ms | On single nodes, no change. On all, 28.6 µs against 29.2, in one run. It needs the program to execute itself again |
| Rounds that get help and flush after 10 ms | 3.4% less on single nodes. On all, 29.2 µs against 27.7, and 28 ms more at delivery's p99 |
| Leaving `TCP_QUICKACK` alone | 1% more |
| A build guided by a profile | 0 to 1% less at both loads, for a build that takes twice as long |
| The whole heap on huge pages | 4% less on a normal day, none at 710,000 a second, and about 350 MB more memory |
| Waking the search at the second turn too, and sending its notes at once | In a storm, 52 µs against 48, and no better a p99 (one run) |
| Spacing receipts out only while answers are late | I took it for the cure of the slow first seconds. In three pairs it changed nothing: the answers really are late then |
| An outbox for each poller, and no `epoll` while most sockets have bytes | Not built. The profile gives each about 1% |

The first two seconds of load after an import have a p99 of 120 to 540 ms, and that is what spoils a short run. A profile of them shows page faults (7%) and the solver's tables being built, and no single cause.
After those seconds, two of the three runs took 25 to 26 µs a report, which is 0.50 of JetStream's whole run.

## The load generator

It took 19 µs a report, and was seconds late. All cores added to one cache line of totals, and every report's station was cold. Each worker now has its own stations, and a busy station gets a linger's worth of reports at once,
in the same messages as before. The auditor's totals and diary are striped, and the heap is on huge pages. It now takes 15 to 17 µs, and was 30 ms late at 950,000 reports a second in a quick hour. At 1,200,000 it is still seconds late on this machine.
At a lower rate on crowded cores I could see no gain, since half of its cost is then the kernel's sockets. So the top target needs load machines of its own as well as faster nodes.

## The roofline

[A later entry](single-cache-misses.md#the-roofline) has the present one. The shares are from `perf` on commit 431ffca, kernel included, on crowded cores. The second load is 300,000 reports a second on nodes of 2 cores, which still packed their feeds.
The floors are µs a report for the whole cluster with warm caches, from microbenchmarks of d50e014. Faster AES has lowered those of leaders and applying by up to 0.5 together.

| stage | floor at 90,000 a second | share of 24 µs | floor when saturated | share of 12 µs |
|---|---|---|---|---|
| Reading sockets, with TLS | 1.1 | 7% | 0.2 | 2% |
| Receipts | 1.5 | 12% | 0.1 | 3% |
| Admitting and routing | 0.1 | 3% | 0.1 | 4% |
| Leaders, with tag checks and writing entries | 0.3 | 13% | 0.3 | 17% |
| The log | 0.2 | 2% | 0.04 | 2% |
| Replication and links | 0.3 | 10% | 0.2 | 7% |
| Applying, on three replicas | 0.7 | 16% | 0.7 | 25% |
| Writing and packing feeds | 0.6 | 9% | 0.1 | 16% |
| The search | 0.6 | 7% | 0.6 | 7% |
| Serving feeds | 0.1 | 4% | 0.1 | 4% |
| Checkpoints |  | 4% |  | 4% |
| The scheduler, the collector and the rest | | 13% | | 9% |
| **All** | **5.5** | | **2.4** | |

Applying and leading are over two fifths of a busy node, and mostly [wait for memory](applying-an-entry.md). No other function is over 4%. 1,200,000 a second needs 9.5 µs a report, so a fifth to two fifths must still go.
The steps left are large ones: fewer shards once they can split (11 to 17%), and verdicts served from the log (3 to 10%).
