# What a pulse costs

A normal day cost 0.65 of JetStream's best, and should cost 0.4. An overload took 1.33 times the reports of release 0.7, and should take 1.6.
This entry is about all that lies outside applying and searching. **A normal day now costs about 0.52, so the target is still missed.** The changes here are roughly a tenth of it, and nothing in an overload.

All runs had three nodes and the player on four cores of a busy AMD EPYC virtual machine. A normal day had 60,000 reports a second from 1,200 stations, and at most 700,000 meters. That is two thirds of the full load, so what is fixed for each pulse weighs more than it would.
Whole runs differed by a tenth, so small changes are judged by their shares of a `perf` profile, or on one node of three in turn. Nothing here was timed on an idle machine.

## Where the time goes

These are shares of the nodes' CPU, kernel included. The first normal day had 45,000 reports a second. The overload is a storm with 25% noise, offered at 235,000 reports a second to nodes of one core.
"Now" has the same day's cheaper applying and searching too. Each column is one run.

| purpose, % | normal day, before | now | overload, before | now |
|---|---|---|---|---|
| Receipts | 10.2 | 12.6 | 1.6 | 1.8 |
| Reading stations' sockets | 6.2 | 6.3 | 1.4 | 1.4 |
| Admitting, refusing and taking answers | 2.9 | 3.2 | 3.3 | 3.6 |
| The mesh | 6.1 | 4.2 | 3.0 | 2.9 |
| Raft, and the rest of the groups' turns | 6.8 | 5.0 | 3.1 | 3.2 |
| The log | 3.9 | 1.9 | 1.7 | 1.7 |
| Packing feeds | 5.7 | 5.6 | 0 | 0 |
| Appending to them, and writing them | 2.5 | 2.2 | 2.4 | 2.2 |
| Serving them | 4.4 | 3.5 | 2.9 | 2.9 |
| Go's scheduler and monitor | 8.2 | 6.6 | 1.7 | 2.1 |
| The collector | 1.5 | 2.1 | 1.9 | 3.3 |
| Collapsing the heap into huge pages | 2.3 | 0.9 | 0.2 | 0.5 |
| Timers and the rest | 2.4 | 2.5 | 1.3 | 1.3 |
| Checkpoints, and filling spare files for the log | 2.9 | 1.2 | 5.1 | 9.3 |
| Applying | 20.0 | 22.3 | 26.3 | 25.0 |
| The leader | 8.3 | 9.0 | 22.8 | 22.8 |
| The search | 3.6 | 4.9 | 19.4 | 14.4 |
| Fitting models | 2.0 | 6.0 | 1.6 | 1.7 |
| **Reports taken a second** | | | **160,000** | **183,000** |

**An overload's ceiling is the work on the reports that are taken.** The cores were 97% busy, so nothing waits. All of intake, with its refusals, is under 7%. Applying, the leader and the search are about two thirds.
The two overloads had 900,000 and 500,000 meters, so the last row overstates the gain.

| a normal day, whole runs of 11 s | µs a report | delivery p99, ms |
|---|---|---|
| Now | 22.9, 22.6 | 128, 118 |
| Release 0.7 | 31.7 | 127 |
| JetStream with one stream, and with three | 43.4, 46.5 | |

A second run of 0.7 is left out: the machine's disk filled, and its nodes refused most reports.

## Much of the cost is for each pulse

One node's pulse, traced, had 117 context switches, 4.3 syncs, 18 writes to its two peers and 17 to one consumer, beside about 390 reads and as many receipts. A pulse of 100 ms in place of 72 took 25.5 µs a report against 30.1, in one pair.
So about half of a normal day is paid for each pulse, and not for each report. That gain is left to whoever sets `--pulse 100ms`, since it lengthens every wait, and a failover too.

## What each change gains

| change | gain by itself | price |
|---|---|---|
| While under one report in 120 is rebuilt, a busy node's second turn is only for clients' requests | 6% of a normal day by its shares, and 13% by one pair of whole runs | Up to about 10 ms at that day's p99, and 1 ms at its median. A follower learns of a commit up to 36 ms later, and so do its readers |
| The poller prefetches the next station's state during this one's system call. It had read eight ahead, which waits for memory | 1.3%: the node's own part of reading and receipts fell from 4.3% to 3.0% | Two small files of assembly |
| An idle node finishes moving its heap to huge pages. It had done that only under load, at a fiftieth of a core | 1.4 to 1.8% of a run that follows a pause, and nothing after some minutes. Small pages, which a failover waits for, fell from about 310 MB to 140 | |
| Verdicts are parsed without a cursor, keyed by their head, and looked up inline | 197 to 171 ns a verdict, for the same bytes. That is about 0.6% | |
| gRPC's buffer is 128 KB, so that a pulse's batch takes one write | Not timed. By the trace it saves 5 writes in a pulse | |
| Answers prefetch their streams | Not timed. Their locks took 0.2 µs a report on 16 machines | |

**The second turn still serves a storm.** Without it, a storm cost 5% less, and its p99 was 167 ms against 151. I first set the limit at one report in 600, which would leave the p99 alone, but a normal day rebuilds one in 170.
The limit now follows from the 150 ms by which the pulse was chosen. A node with a forwarder to a network server always takes the turn, and so does a shorter pulse: at 40 ms, leaving it out saved 17% and took the p99 from 54 ms to 64.

**The benchmarks had measured the import's second pass.** They waited only a second for it, and it then took a tenth of a short run, on either program. The player now outwaits it. The figures here leave it out, and earlier ones may not.

## What did not help

`experiments/wakings` has the first three, as patches on the commit that added them.

| idea | finding |
|---|---|
| Whoever flushes a link writes to it, without waking its writer | A fifth fewer futex calls, and the same CPU with five replicas and in a small fleet. I had counted each waking at 20 µs. The likely reason is that the cost lies in waking an idle core at all, which the peer's answer does anyway |
| A change of leader ends the pulse's wait, and requests are sent again at once | Failovers of 163 to 175 ms against 165 to 176, in four pairs. Three earlier pairs with two clusters on the same cores were worse with it. Of a failover, 35 to 60 ms is the kernel's, 10 the elections', and about 75 was not traced |
| The program's code on huge pages | 1 to 4% more, on each node in turn |
| **A build guided by a profile** | At 70,000 reports a second on nodes of one core, 1.3% more, 4.7% less and 4.0% less, on each node in turn. On a normal day, no gain. It is under the 3% that would pay for 3.5 CPU-minutes in each fresh build |
| The whole heap on huge pages from the start | About 3% less, most of which is the collapsing. The idle node's work gains much of that without lasting advice |
| The log past the page cache | A write of 64 KB and its sync took 190 µs of CPU against 234, which is 0.5% of a normal day. Not built, but see the end |
| Prefetching a feed's next block while one is packed | Nothing that could be seen |
| One thread and the placeholder for a small fleet | 16% less, but a p99 of 114 ms against 62. Two threads saved 5%, with 73 ms |

## Five replicas, and a small fleet

Each is one pair with release 0.7.

| µs a report | 0.7 | now | ratio |
|---|---|---|---|
| Five replicas, 27,000 reports a second of a storm | 100 | 86 | 0.86 |
| 100,000 meters at their own rate, in a storm | 2,478 | 2,056 | 0.83 |
| The same on a normal day | 1,786 | 1,407 | 0.79 |

**Both gained little, and neither is mended.** The small fleet takes a fifth of a core on each node, and has two reports for each node in a pulse of 20 ms. A fifth of its CPU is the scheduler, and the log, Raft and the mesh are two fifths. The trials above were for those, and only a longer pulse helped.
The five replicas ran at under a third of their load, where the same fixed costs weigh most. At two thirds they had [cost 0.72](fewer-threads-and-receipts.md#as-built).

## What stands in the way

For 0.4 of JetStream's, a quarter of a normal day must still go. Stations' sockets are 19%, and five sixths of that is the kernel's work for one message each way in each pulse. Syncs, peers, Raft and wakings are 18%. Only a longer pulse, or fewer receipts, cuts either much, and both lengthen a failover.
Applying is 22%, on three replicas. No other purpose is over 9%.

In the last overload, filling spare files for a log that was still growing took 3.9%, nearly all of it for fresh pages of the page cache. A log that bypassed that cache would save this, and is the first thing to try next.
