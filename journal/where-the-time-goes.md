# Where the main job's time goes

## A report's cost, against release 0.7

`METERS=2000000 SMALL_METERS=3000000 DURATION=20s CASES="main crowded overload" benchmarks/run.sh cost` ran on an idle machine of 32 cores, three times for each program in turn. All 36 audits were clean. The two pairs of columns are of different machines and players.

| | goal | 0.7 | 7266baf9 | 0.7 | 3fad94dd |
|---|---|---|---|---|---|
| The main job, µs | 0.6 | 45.7, 43.2, 37.6 | 27.6, 26.6, 27.4 (0.63) | 43.1, 39.7, 40.1 | 31.0, 34.7, 34.2 (**0.85**) |
| Eight meters at an address, µs | 0.45 | 60.2, 54.2, 53.6 | 30.9, 29.5, 30.6 (0.56) | 53.2, 56.0, 57.6 | 32.6, 34.7, 35.3 (**0.62**) |
| Overload, thousands a second | 1.6 | 323, 461, 411 | 545, 579, 482 (1.33) | 402, 426, 396 | 497, 451, 501 (**1.24**) |
| The main job's recovery, % | | 99.03 to 99.06 | 99.17 to 99.21 | 99.04 to 99.06 | 99.21 to 99.24 |
| The overload's, % | | 42, 59, 58 | 74, 80, 73 | 54, 57, 57 | 67, 70, 74 |
| Delivery at p99, ms | No worse | 178 to 186 | 160 to 162 | 181 to 186 | 160 to 164 |
| Failover, ms | No worse | 302, 244, 215 | 240, 241, 247 | 280, 274, 245 | 197, 323, 271 |

**Every ratio misses its goal, and the later ones are worse.** That does not seem to be a regression. Side by side on a third machine, under the later player, 7266baf9 took 31.8 µs and 99b8bb7c 32.8, in one run each.
The later player waits for the import's second pass before the load. So the earlier figures of 0.7 probably included that pass, and 0.63 flattered this release. The machine also differed, and I did not separate the two.

In that third pair, 6.6% of the CPU of both still went to unpacking old blocks, probably for second passes, with peaks at the start and 6 s after the kill. That is the next thing to trace. The work between the two commits gained nothing on this load.

## The main job at full size

This is one run of 99b8bb7c with seed 96102 and `--history-bytes 1GB`, on a rented machine of 32 cores, by [the usual method](#how-it-was-measured). [An earlier commit's table](#release-08) is below, and the limits are that table's.

| | import | earlier readings | settling | the storm |
|---|---|---|---|---|
| It took, s | 37.3 | 106.1 | 4.2 | 37.4 |
| The limit, s | 1.3 | 6.6 | | 37 |
| Times the limit | 29 | 16 | | 1.01, but 14 to 29 in CPU |
| Half, 90% and all of the replicas had finished, s | 37.1, 37.1, 37.1 | 106.0, 106.0, 106.0 | | 36.4, 36.9, 36.9 |
| Computing, % of the living nodes' cores | 56 | 63 | 6 | 16 |
| Allocating, collecting and page faults, % | 17 | 5 | 2 | 1 |
| Sending and receiving, % | 3 | 2 | 8 | 4 |
| In the file system, and in Go's scheduler, % | 2, 2 | 3, 1 | 0, 1 | 1, 1 |
| Idle, % | 20 | 26 | 83 | 77 |
| Of that, while the disk worked, and withheld by the host | 2, 5 | 17, 2 | 3, 9 | 1, 2 |
| The busiest packages, % | `table` 20, `commandpb` 6, `sessions` 5 | `predict` 8, `table` 7, `shard` 6 | | 1 each for `infer`, `leader`, `table` and `frame` |
| Written to disk, and sent, GB | 9.7, 6.5 | 50.8, 17.0 | 0, 0 | 1.7, 1.6 |
| The disk was busy, % of the time | 31 | 77 | 36 | 11 |

There is no long tail. The earlier readings now wait for the disk that all three nodes share. A receipt took 70 ms, and 135 at p99. A delivery took 59 and 155, and the failover 325.
It recovered 99.23% with a clean audit, at 28.7 µs a report and 5.83 GB a node. Another run, with seed 96101 on another machine, recovered 99.2% at 26.1 µs, and imported in 30.8 s.

## An import

    go run ./experiments/timetable benchmarks/run.sh import

Release 0.7 and c6b49f79 imported 27M meters in turn, three times each, into three nodes with 4 cores each of one idle 32-core AMD EPYC virtual machine. The shares are those of each one's middle run. [The changes](a-faster-import.md) have a file of their own.

| | release 0.7 | c6b49f79 |
|---|---|---|
| It took, s | 61.8, 55.3, 57.2 | 29.2, 27.6, 27.7 |
| [The limit](#the-limits), s: 0.7 µs a meter on 12 cores | 1.6 | 1.6 |
| Times the limit | 36 | 17 |
| Half, 90% and all of the replicas had finished, s | 57.1, 57.1, 57.1 | 27.5, 27.5, 27.5 |
| The nodes' CPU for a meter, µs | 20.2, 18.6, 19.2 | 9.6, 9.1, 9.1 |
| Computing, % of the nodes' cores | 55 | 58 |
| Allocating, collecting and page faults, % | 14 | 10 |
| Sending and receiving, % | 3 | 4 |
| In the file system and Go's scheduler, % | 3 | 2 |
| Idle, %, and of that while the disk worked for them | 25, 2 | 26, 1 |
| The busiest packages, % | `table` 16, `sessions` 8, `registry` 7 | `table` 19, `control` 7, `sessions` 5, `registry` 5 |
| Bytes written to the device for a meter, on all replicas | 1,005, 990, 980 | 360, 357, 356 |
| Sent, GB | 11.5 | 6.4 |
| A node's most memory, GB | 4.5 | 4.8 to 4.9 |

That is 0.48 of 0.7's time, where 0.4 was the goal. There is no tail, since every call has meters of all shards. In the 5 s after it, the new nodes use a fifth of their cores, mostly to shrink their indexes.

Two things stand in the way. The cores are idle for a quarter of the time, and [I did not find what they wait for](a-faster-import.md#the-idle-quarter). And each replica takes about 1.3 µs to apply a meter, and 0.4 to checkpoint it, in which no one step has over a fifth.

## Release 0.8

This is **one run** of the main job at full size, on 3c57c588 with seed 95101: 27 million meters, 1,800 stations, and 30,000 packets a second in a storm, with a node killed.
The three nodes had 4 cores each of one 32-core AMD EPYC virtual machine, which ran nothing else. The [commands](#release-07) and the [method](#how-it-was-measured) are those of release 0.7's table.

| | import | earlier readings | settling | the storm |
|---|---|---|---|---|
| The work | 27M meters | 54M clean reports | No index or pass was seen to be left | 2.66M reports |
| It took, s | 66.1 | 120.3 | 3.7 | 37.5 |
| Release 0.7 on another day, s | 61.1 | 130.1 | 58.1 | 37.9 |
| The limit, s | 1.3 | 6.6 | | 37 |
| Times the limit | 51 | 18 | | 1.01, but over 50 in CPU |
| Half, 90% and all of the replicas had finished, s | 66.1, 66.1, 66.1 | 120.2, 120.2, 120.2 | | 35.7, 36.2, 37.2 |
| The long tail, s | Under 0.25 | Under 0.25 | | 1.0 |
| Computing, % of the living nodes' cores | 50 | 68 | 4 | 22 |
| Allocating, collecting and page faults, % | 18 | 6 | 1 | 2 |
| Sending and receiving, with TLS, % | 3 | 2 | 5 | 5 |
| In the file system, % | 2 | 2 | 0 | 1 |
| In Go's scheduler, % | 1 | 1 | 1 | 1 |
| Idle while the disk works for them, % | 2 | 5 | 0 | 0 |
| Idle otherwise, % | 23 | 16 | 89 | 69 |
| The busiest packages, % | `table` 14, `sessions` 8, `registry` 6 | `history` 12, `shard` 7, `table` 7 | | `infer` 3, and 2 each for `table`, `history` and `frame` |
| Written to disk, and sent, GB | 26.7, 11.8 | 57.5, 17.0 | 0, 0 | 1.5, 1.7 |
| The disk was busy, % of the time | 27 | 52 | 1 | 6 |
| The player's cores | 0.2 | 2.1 | 1.6 | 1.5 |

| one report in the storm, ms | typical | slowest 1% | the longest |
|---|---|---|---|
| Its receipt | 80 | 151 | 379, at the kill |
| Its reading's delivery | 71 | 188 | |
| Its verdict | | 213 | 5,167 |

It recovered 99.15% of the readings with no clean copy. The audit was clean, and nothing was refused. A report took 38.6 µs: the killed node used 12.9 s of CPU, and the others 45.4 and 44.4 s. A node's most memory was 5.75 GB.

The limits are [counted as before](#the-limits), from one new measurement of the machine: 0.28 ms for a synced write, 3.0 GB/s for large ones, 20 µs for a round trip, 1.05 ns for a byte over loopback, 0.39 µs for a key, and 41 ns for a row.
This disk was twice as fast as the earlier one, which halves the import's limit.

Settling has all but gone, so the three phases before the storm take 190 s in place of 249. The other differences are within the machine's spread: the two runs below imported in 56 and 63 s, and took 123 and 120 s for the earlier readings.
The first, second and fourth of [the obstacles](#what-stands-in-the-way) still stand.

Not measured: separate machines, a repeat of any run, 0.7 in turn with this commit, and the load past the limit. What the idle cores waited for, and why the last replicas were last, were not traced again.

### A slow node, and demodulated damage

These are one run each, of the same commit on the same machine, with the seeds 95102 and 95103. [The manual](../docs/performance.md#a-slow-node-and-demodulated-damage) has their commands and results. Neither was profiled.

| the 5 s that end at, s | 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|
| **A node is held to one core's time at 10 s.** Receipts at p99, ms | 170 | 122 | 1,101 | 1,510 | 160 | 179 |
| That node's cores | 1.28 | 1.23 | 0.99 | 0.93 | 0.66 | 0.75 |
| The other two nodes' cores, together | 2.47 | 2.43 | 2.48 | 3.40 | 3.65 | 3.94 |
| **Demodulated damage, and a kill at 10 s.** Receipts at p99, ms | 158 | 120 | 229 | 126 | 166 | 148 |

A quarter of 4 cores is four fifths of what the node was using, so this is a mild fault. The node stayed at its cap for about 10 s, and the others then had more of the work. The run shows only 10 s of that state.
A report took 50.6 µs with the slow node, and 47.8 µs with demodulated damage, whose verdicts took 4.0 s at p99.
A minute after these runs, 8 and 12 second passes were still owed, so the audits do not cover what those would deliver.

### Against release 0.7

These smaller runs were made earlier, in turn, on cfcafa30. That was before the stations' credit, the index in `Apply` and the later changes to the search, so they do not measure those.

| | release 0.7 | cfcafa30 |
|---|---|---|
| CPU for each report, µs: 2M meters, and a storm of 20 s with a kill | 49.8, 42.4, 40.6 | 44.6, 41.7, 60.9 |
| Reports taken each second, thousands: 3M meters, and an overload with 25% noise | 351, 428, 360 | 376, 370, 176 |

The host withheld CPU in the run that took 60.9 µs. The storms recovered 99.0 to 99.1%. The first two pairs of each row show no clear difference, and cfcafa30's third run is much worse in both.

## Release 0.7

This section and those after it are of release 0.7. This is the main job at full size: 27 million meters, 1,800 stations, and 30,000 packets a second in a storm, with a node killed. It ran on f0254dc2.
No cluster of separate machines was to be had, so the "machines" are three nodes with 4 cores each of one 32-core virtual machine, which ran nothing else. They share its disk, and talk over loopback.

    go run ./experiments/timetable                          # the hardware
    go run ./experiments/timetable benchmarks/run.sh main   # the job

The figures are those of the middle one of three runs, with seed 93502. With three nodes, "90%" is also "the last", so the finishes are of the replicas: 36, or the 24 that outlive the kill.

| | import | earlier readings | settling | the storm |
|---|---|---|---|---|
| The work | 27M meters | 54M clean reports | The sender index, and the import's second pass | 2.67M reports |
| It took, s | 61.1 | 130.1 | 58.1 | 37.9 |
| The same in the other two runs | 60.1, 68.4 | 131.2, 155.7 | 115.1, 52.0 | 37.4, 37.7 |
| [The limit](#the-limits), s | 2.5 | 7.7 | 0.4 | 37 |
| Times the limit | 24 | 17 | 145 | 1.02, but 52 in CPU |
| Half, 90% and all had finished, s | 60.9, 60.9, 60.9 | 129.8, 129.8, 130.0 | The nodes: 50.7, 50.7, 55.5 | 35.6, 36.6, 37.3 |
| The long tail, s | Under 0.25 | 0.2 | 4.8 after the second node | 0.7 |
| Computing, % of the living nodes' cores | 51 | 69 | 16 | 24 |
| Allocating, collecting and page faults, % | 12 | 7 | 2 | 2 |
| Sending and receiving, with TLS, % | 3 | 2 | 1 | 5 |
| In the file system, % | 1 | 2 | 0 | 1 |
| In Go's scheduler, % | 1 | 1 | 0 | 1 |
| Idle while the disk works for them, % | 5 | 7 | 0 | 1 |
| Idle otherwise, % | 26 | 11 | 81 | 67 |
| What they then wait for | Probably the loader's next call | Probably the senders' next batch | The index's own rests | The next pulse, and traffic |
| The busiest packages, % | `table` 15, `sessions` 7, `registry` 7 | `history` 16, `frame` 7, `table` 7 | `history` 10 | `infer` 3, and 2 each for `table`, `history` and `frame` |
| Written to disk, and sent, GB | 26.3, 11.8 | 63.5, 17.0 | 0.1, 0 | 2.3, 1.7 |
| The disk was busy, % of the time | 49 | 62 | 0 | 12 |
| Why the last were last | None was: each call has meters of all shards | None was, for the same reason | Node 1 took longer over its index or its pass, which was not traced. It was last in four of six runs | A copy that cannot be repaired must wait 4 s for others |

| one report in the storm, ms | typical | slowest 1% | the limit |
|---|---|---|---|
| Its receipt | 79 | 163 | 0.33 |
| Its reading's delivery | 70 | 194 | 0.35 |
| Its verdict | | 211, and 5,232 at most | |

The longest wait for a receipt was 512 ms, at the kill. The rest of a wait is mostly the [pulse](a-pulse-that-follows-the-load.md) of 72 ms, which buys CPU with time.

## How it was measured

`perf` samples each of the nodes' 12 cores 29 times a second, with the kernel's stacks. The kernel's counters give the idle time in which a task of that core awaited the disk.
The other idle time is measured, but its cause is read from the code and from the player, which used 0.2, 2.0, 0.1 and 1.6 of its 20 cores. The shares are of whole phases, since the tails are so short.
A replica has finished when `status` last shows a new session or verdict in it. That is asked four times a second, which is also the precision. Its cost, and that of `perf`, are in the figures.

## The limits

These are the medians of six measurements of that machine:

| | |
|---|---|
| A synced write of 4 KB | 0.27 ms |
| Large synced writes | 1.57 GB/s |
| A round trip over loopback | 19 µs |
| A byte over loopback, sealed and opened | 1.13 ns |
| A new AES key and four blocks, with Go's library | 0.45 µs |
| A change to a random row of 2 GB, with misses that overlap | 55 ns |

A phase's limit is the longer of its disk's time, and its CPU's spread over 12 cores. The counts are what any design with three replicas needs, roughly, so they are low.

- **A meter** has 48 bytes. They cross three links, and each replica seals them and changes three rows: the session, and two indexes. That is 0.70 µs, or 1.6 s in all. Three copies on the disk take 2.5 s.
- **A clean report** has about 77 bytes, and crosses 3.7 links. It is checked and decrypted once, and each replica changes three rows. That is 1.7 µs, or 7.7 s in all. Three copies of the [73 bytes that are stored](../docs/performance.md#disk) take 7.5 s.
- **The index** needs one row for each meter on each node.
- **The storm** is paced: 30 s of traffic, up to 3 s of lag, and 4 s in which a damaged copy must wait. Its CPU would be 0.8 µs a report, since three reports share one reading. It took 41.9. No limit was counted for the search of repairs, so that gap is overstated.
- **A receipt** needs three round trips and one sync, and a delivery one more trip.

## Against release 0.6

The two ran in turn, with the seeds 93500 to 93502. Every audit was clean, and nothing was refused.

| | db888d70 | f0254dc2 |
|---|---|---|
| Recovered, % | 99.11, 99.08, 99.10 | 99.11, 99.09, 99.10 |
| CPU for each report, µs | 51.7, 55.0, 42.1 | 50.2, 39.4, 41.9 |
| Delivery at p99, ms | 198, 205, 188 | 192, 185, 194 |
| The longest wait at the kill, ms | 467, 594, 394 | 470, 357, 512 |
| A node's most memory, GB | 5.85, 5.87, 5.86 | 5.87, 5.86, 5.87 |
| The import, s | 65, 70, 57 | 60, 68, 61 |
| The earlier readings, s | 137, 167, 120 | 131, 156, 130 |

The host withheld CPU from 0.6's second run. The other pairs show no difference.

## Past the limit

The storm was then made heavier, with 25% noise and a node killed after 10 s, so that 8 cores carry it. There were 6 million meters. Each rate had one run of 285ce3ba and one of 0.6, with the seeds 94600 to 94602. The table gives them in that order. Every audit was clean.

    METERS=6000000 PAYLOADS=water RATES=135000 go run ./experiments/timetable benchmarks/run.sh surge

| reports offered each second | 355,000 | 533,000 | 710,000 |
|---|---|---|---|
| Taken each second after the kill, thousands | All; all | 376 to 436; 364 to 463 | 289 to 432; 126 to 332* |
| Refused at least once, % | 0; 0 | 3.7; 4.9 | 6.9; 26* |
| Given up by the stations, % | 0; 0 | 0; 0 | 0.1; 23* |
| A receipt, typical, s | 0.19; 0.21 | 0.95; 0.80 | 1.7; 1.8* |
| A receipt, slowest 1%, s | 0.40; 0.46 | 28; 25 | 46; 61* |
| Recovered within 10 s, % | 98.5; 98.5 | 86.6; 89.4 | 66.4; 48.2* |
| Recovered in the end, % | 98.5; 98.5 | 97.6; 97.6 | 97.3; 81.6* |
| The slowest verdict, s | 5.4; 5.2 | 5.5; 5.6 | 5.6; 6.1* |
| CPU for each report, µs | 24.7; 25.7 | 24.1; 22.4 | 24.0; 33.0* |
| Computing, memory and sending, % | 62, 5, 7; 62, 8, 7 | 78, 8, 7; 76, 8, 7 | 77, 8, 6; 76, 7, 7* |
| Idle, % | 24; 21 | 5; 7 | 7; 7* |

\* The host withheld 18% of the nodes' CPU in that run, and the player fell 6.6 s behind, so it says little of 0.6.

Two nodes of 4 cores so stop at about 400,000 reports a second. They are then busy, and not waiting: the disk works a third of the time at most, and both survivors finish together.
The promises hold there. What gives way is the wait of the reports that become backlog, since live ones go first. A minute after each overload, 12 second passes were still owed, with four fifths of the cores idle.

More machines and more meters than this were not tried. [Twelve nodes with 270 million](runs/growth-on-twelve-machines.md) are the largest run so far.

## What stands in the way

Nothing was made faster here, since bugs that lose readings were still open. No phase has a tail worth mending. In order of what they would gain:

1. **The nodes are busy, so each needs less to do.** A clean report costs 23 µs of busy cores in the earlier readings, against 1.7. No package has over a fifth of that. The largest is `history`, with 16 of 81 points, and it is also the largest in an overload. All three replicas apply every entry, and every node studies every reading for its own index.
2. **The disk is next.** The earlier readings write 63 GB where 12 are stored, and the import 26 for 4. That alone takes 40 s and 17 s, so neither phase can come within twice its limit by saving CPU only. How those bytes divide among the log, the checkpoints and the feeds was not measured.
3. **Settling mostly waits.** The index refills in small rounds with rests between them, whether or not live traffic needs the cores. In two of six runs the import's second pass then took another minute, on idle cores. Work that took what is idle would end this phase in about 10 s, at today's cost.
4. **A request's wait is a choice.** It is over 200 times the limit because of the pulse, and `--pulse` trades that for CPU. The storm's 42 µs a report fall to 24 under a heavier load, so small batches cost the rest.
