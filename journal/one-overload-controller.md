# One overload controller

**Problem.** Over 25 rules read nine signals of load, each with timers of its own: the gauge had a rush, a peak, a strain and a ration, and the search had
three steps and four flags. Each had been added for one failing run. Nobody could say what a node would do at a given load, and a node killed at 90,000 packets a second still
cost up to 34,000 refusals, because the limit followed a rate that the failover itself had just lowered.

## What replaced what

The old rules are in 6d18b38. `admit.Controller.Next` is a pure function of one pulse's signals. It has three mechanisms.

| mechanism | what it replaces |
|---|---|
| One pressure, whose whole part is the level. It rises at once and falls by one a second | `Strained` with its two timers, `Busy`, `fullLasts`, and the search's `step`, `tryFor`, `pressedFor`, `backedUp`, `late`, `Pressed`, `Short` and `Behind` |
| One credit for bursts, which slides the limit from 1.5 s of the rate to 0.75 s | The rush (`rushLimit`, `graceFor`, `calmAt`) and the peak (`mayPeak`, `patience`, `peakFor`, `peaksApart`) |
| A share of CPU for the search, in proportion to its lateness | `ration.go` with its three kinds of turn, `Overdue`, and the rationed lanes |

Three things stayed. The allowance for long round trips has no timer, and nothing else tells distance from a queue. A refused stream still rests, since
that guards against a client with no window. And the pool still sheds likely noise when it is 3 s late, which belongs to the search's deadline.

## Lasting overload: three wrong guesses

The first version did well in a failover and badly past the limit. Nodes of 2 cores, one killed, were offered 150,000 packets a second. These are three runs each, in turn:

| | acknowledged a second, thousands | rebuilt a second, thousands | recovered in time |
|---|---|---|---|
| The old rules | 160 to 350 | 9 to 19 | 14, 24, 28% |
| First version | 200 to 360 | 1 to 7 | 8, 8, 9% |

Its search was 5 s late throughout, with its whole share spent. The next rows are from 14 machines at once, each with nodes of one core, which ran every variant in random order.
They give the median over the machines. The load generator was up to seconds late, so only the comparison within a block counts.

| offered 70,000 a second | acknowledged, thousands | rebuilt, thousands |
|---|---|---|
| The old rules | 100 | 7.6 |
| The share pays only for searching, and not for grouping or waiting on the pool's lock | 115 | 3.8 |
| Also a limit from the mean rate, in place of the best recent sample | 115 | 5.2 |
| The same with a greatest share of 20%, and of 45% | 117, 113 | 4.8, 5.4 |

| offered 55,000 a second | acknowledged, thousands | rebuilt, thousands |
|---|---|---|
| The old rules | 103 | 7.5 |
| **Also no search counts for over 1 ms, and the share saves up 500 ms (kept)** | 89 | 10.3 |
| The same with a greatest share of 45% | 89 | 9.9 |
| The same with the share starting at 100 ms late, and not 500 | 85 | 9.2 |

1. I thought that a share of wall time was a share of CPU. But grouping copies grows with the reports taken, so it ate the share before any search ran.
2. I thought that the best recent sample was the safe estimate of the rate. Answers come in lumps, and that estimate ran from 52,000 to 384,000 a second, so the limit swung sevenfold.
   The mean had been tried before and rejected, because it refused in failovers. The credit for bursts now covers those.
3. I thought that a larger share would then close the gap. It changed nothing, which was the clue. Go preempts a worker after 10 ms, in the middle of a search, and
   that search then seemed to take as long as the whole run queue. Each preemption emptied the share. [level-past-the-limit.md](level-past-the-limit.md) had warned that a goroutine cannot time itself. It can, if each piece is short and is capped.

Delivered readings were about the same in all rows of the second block: 27,000 to 29,000 a second. The controller trades further copies for rebuilt readings.

## Three nodes on one processor

`TestOverload` requires 70% of the best 2 s on the way up, and gives the backlog 180 s. With the version above it passed at first, and then failed on another machine. Each row is one run
on each of several machines, whose speed varied by a factor of three.

| step | kept of the peak, % | the backlog took, s |
|---|---|---|
| d50e014, 2 runs | 98, 108 | not waited for |
| The version above, 13 runs | 59 to 119, three under 70 | 53 to over 85 |
| A share of 25% of the CPU that the node really gets, and not of its cores. Three nodes had each taken 30% of the one processor. 14 runs | 50 to 214, seven under 70 | not waited for |
| Also no spare time for 2 s after a refusal, 6 runs | 60 to 89, two under 70 | not waited for |
| Also a share of 20% that is reached at 0.75 s, and a burst floor that ends once the rate is known, 7 runs | 58 to 130, one under 70 | 51 to 176 |
| Also the best mean rate of 10 s, and the whole share at Refuse, 7 runs | 73 to 137 | 32 to 148 |
| **Also a queue of 0.75 s, in place of 0.5 (kept), 7 runs** | 88 or more | 16 to 62 |

The second row's change was right, and mended nothing: I had blamed the share, and the search was living on spare time. Stations that are refused halve their windows, which keeps the
node's queue short, so the node did not look full. The old `binds` rule had known that, and I had deleted it as needless. The last two rows mend a spiral: a shorter queue makes smaller batches, which
lower the rate, which shortens the queue. The old estimate, being a best sample, had hidden that behind an effective queue of about 0.7 s. The longer queue has a price: up to 582 connections broke in a run, with a median of 28, against 186 and 5 before.

## A node killed

This was measured with the version of the second table.

`sim run --scenario storm --profile lean --payloads water --noise 0.25 --meters 1500000 --cores-per-node 4 --duration 14s --kill-at 5s`, three runs in turn against 6d18b38, with nothing else changed.

| packets a second | | refused | failover, s | recovered, % | delivery p99, s | µs a report |
|---|---|---|---|---|---|---|
| 100,000 | Old rules | 14,624; 0; 15,483 | 5.1, 2.3, 4.6 | 91.9, 92.6, 92.2 | 2.9, 2.4, 4.4 | 27.2, 26.7, 27.7 |
| | Controller | 0; 0; 0 | 1.8, 2.1, 1.9 | 92.7, 91.8, 92.2 | 1.9, 3.5, 2.9 | 24.7, 27.1, 26.0 |
| 30,000 | Old rules | 0 | 0.44, 0.61, 0.54 | 93.6 to 93.8 | 0.28, 0.29, 0.38 | 54.6, 54.5, 56.6 |
| | Controller | 0 | 0.70, 0.71, 0.79 | 93.8 to 93.9 | 0.34, 0.36, 0.37 | 51.7, 52.3, 52.9 |

The last row's slower failover was the price of merging signals: a busy search now brought on Batch, and Batch then spaced receipts 200 ms apart. That measure has moved to Defer.

## Not built

| option | why not |
|---|---|
| The search on `SCHED_IDLE` threads | A trial had it, and delivered later. It needs an errand list for every lock that a worker takes, and the simulation cannot run it |
| No share at all, so that reports always go first | The first version was nearly that, and recovered a third as much past the limit |
| Nodes announce a threshold on the stations' lot, so that whole transmissions are refused | Stations already choose by a shared lot, though their windows differ. A whole transmission takes 4.1 reports, and the thinned traffic above gave a reading for every 3.1, so I expect no more readings from it. It was not measured |
