# Losing a node in a surge

**Problem.** With [the controller](one-overload-controller.md) and [the one verdict](one-verdict.md), a node killed in a surge still cost 1.4 to 4.0 s, and the cause was not known.
The full surge had never been run, and neither had a node that is cut off while its stations still reach it.

## Much of it was the measurement

The load generator needs 7 cores at 90,000 packets a second. The first run here gave it 4, and took 3.2 s, of which the generator's own lateness was 2.5 s. The same program, with cores for the generator, took 0.65 s.
On a machine whose host took a fifth of its time, a run took 10.5 s. So a figure means nothing without `player_late_p99_ms` beside it, and two survivors of 4 cores have little to spare: they use 3.6 to 3.9.

## One failover, in milliseconds

A patch logged each step. These are single runs at the full size with 48 shards, before the last three changes below.

| step | killed | frozen | cut off |
|---|---|---|---|
| The survivors give the node up | 226 to 256 | 458 | 425 to 433 |
| Stations move to their standbys | 203 to 225 | 487 to 509 | 465 to 500 |
| The first new leader serves, and the last | 284, 569 | 489, 549 | 547, 639 |
| Starting a leader, with its held copies | 8 each | 6 each | 7 each |
| The survivors' queues are short again | about 1,000 | about 900 | about 1,100 |
| The longest wait for a receipt | 1,254 (the generator was 195 late) | 1,322 | 1,084 |

A killed process closes its sockets only once the kernel has freed its memory, which is the first 110 to 280 ms. I had expected the new leader's start to matter, and it does not.
What could be mended was the elections, which took up to 340 ms for under 10 ms of work, and the 450 ms or more between the last leader and the last receipt.

## What was changed

Rows at half size have nodes of 2 cores and 900 stations. The machine's speed varied by a third between runs, so only the steps' own times are firm.

| change | why | what it gained by itself |
|---|---|---|
| A group with no leader gets its turns first | An election is six turns in a row, and each waited for a round of the other groups' reports | From the verdict to the last leader: 179 and 121 ms before, 64 and 71 after (half size) |
| One worker for each core gives the groups their turns, and more only if none has begun one for 50 ms | Go shares the cores evenly among goroutines. With a worker for each group, the pulse and the search got next to nothing | Past the limit, pulses came 0.3 to 1.5 s apart on one core before, and 0.25 to 0.5 s on two after. That is no fair pair |
| The search has no spare time while reports queue | A node runs more threads than it has cores, so a worker that yields is picked up again at once, and takes its part of the cores from the reports | With the row above: 758 to 684 ms, and delivery's p99 from 1,037 to 758 ms (half size, one pair). The two were not timed apart |
| Receipts are spaced 200 ms apart only at Refuse | A failover reaches Defer, where that wait was added to the longest | Not timed alone |
| At Defer, a Full search stops at 140,000 units of work | Two survivors lack the CPU for all of them, and then ran next to none | See the next table. Not timed on a cluster alone |

`sim score` on 16,398 lost water readings, with each limit for Full and Deep:

| units of work | recovered, % | µs a lost transmission |
|---|---|---|
| 450,000 | 94.3 | 100 |
| **140,000** | 93.8 | 75 |
| 70,000 | 93.5 | 69 |
| 30,000 | 92.9 | 60 |
| None | 92.1 | 56 |

Twelve shards in place of 48, and a cheaper clean path, came in the same hours. They are part of the results below.

| not built | why not |
|---|---|
| A cheaper Quick search | The search is 24 to 28% of a survivor, and its profile is flat. The largest piece, the chances of a predicted byte's bits, is 2% of the node |
| A second process that reports a kill at once | It would save 0.2 s of a crash, and nothing of a power cut, for a process more on every node |
| Putting off checkpoints in a failover | They are 2 to 5% of a node, and the log's replay would grow |

## Results

`METERS=2000000 RATES=90000 DURATION=14s KILL_AT=5s benchmarks/run.sh surge`, on a quiet machine. The kills are 304f241 with 12 shards, in turn with d50e014 with 48, under the same load generator, which was at most 31 ms late.
Each cell has three seeds. All audits were clean.

| killed | | longest wait, s | refused | recovered, % | delivery p99, s | µs a report |
|---|---|---|---|---|---|---|
| Water | d50e014 | 3.51, 0.71, 1.24 | 4,824; 0; 0 | 92.8, 93.2, 93.3 | 2.01, 2.10, 1.77 | 29.1, 29.7, 29.2 |
| | Now | 0.65, 0.55, 0.46 | 0 | 93.5, 93.6, 93.6 | 0.88, 0.63, 0.63 | 28.1, 25.8, 27.3 |
| Random | d50e014 | 0.81, 0.78, 0.93 | 0 | 66.7, 66.7, 66.7 | 1.04, 1.84, 1.52 | 26.0, 27.2, 28.4 |
| | Now | 0.55, 0.55, 0.62 | 0 | 66.8, 66.8, 66.8 | 0.67, 0.66, 0.74 | 23.6, 22.9, 25.2 |

The host took some time from d50e014's first run. At 30,000 packets a second, a crowded machine recovered 93.5% and 67.0%.

The other faults have fewer runs, and none of d50e014 beside them, which took 4.1 to 4.9 s for a frozen node when it was last measured. None was refused. A star marks the runs of the timeline above.

| | longest wait, s | recovered, % | delivery p99, s |
|---|---|---|---|
| Frozen, water | 1.07, 1.32\* | 93.7, 92.9\* | 1.04, 1.32\* |
| Frozen, random | 1.28 | 66.7 | 1.33 |
| Cut off, water | 1.08\* | 93.3\* | 1.65\* |
| Cut off, random | 1.02 | 66.8 | 1.58 |

The timeline's kill recovered 92.2%, with a p99 of 2.4 s. And at half size and a ninth more load, a run on a slow machine took 1.5 s with all the changes, after 0.56 s on a quick one. So the slack is a matter of CPU.
Readings are later after a cut than after a freeze. My guess is that the consumer stays with a node that still answers it.
