# Answers in time, and cheap stations

## Problem

Two goals pull against each other. Stations' sockets cost 7 µs a report against a floor of 2.3, and a longer pulse is cheaper. But a confirmed uplink must reach the network server in 100 ms if it is clean,
and 250 ms if it is repaired, at the 99th percentile in a regional storm. On a quiet cluster the goal is 30 ms.

**Stations are hardly cheaper, and the 100 ms is missed.** A quiet cluster takes 15 ms at the median and at most 27 for a clean frame, and 46 and 72 for a repaired one (`benchmarks/run.sh answers`, one run of 12 s).
One regional storm of the half model, with `full` water readings and a subscription, took 122 ms for clean frames and 199 ms for repaired ones.

## Measuring

The **half model** has 45,000 reports a second, 900 stations and 400,000 meters. Three nodes and the player share four cores of a crowded machine, on which nearly the same program cost from 24 to 36 µs a report.
The **full model** is `experiments/pulse/run.sh cost`. It runs two clusters at once, which was a mistake: each player had four cores and was 5 to 26 ms late, and the machine drifted by more than most effects.
The full runs of a regional storm, and of JetStream, gave no result: the first outran their time limit, and the second printed nothing. So neither goal was measured at full size.

## A confirmed uplink's way

The times are estimates from the profile, at 90,000 reports a second.

| step | before, ms | now | floor |
|---|---|---|---|
| The station's linger | Up to 10 | 1 to 10, as the link is steady or not | 0 |
| The wait for the pulse | Up to 72 | The same | 0 |
| Reading 600 sockets | 6 | 5 | 0.01 for one |
| The leaders' turn, a sync on two nodes, and applying | 12 to 20 | The same | A round trip and a sync, 2 |
| A subscription's own commit | Up to 36, and a commit | 0 at the leader | 0 |
| The verdicts' beat, beside that | Up to 100 | 0 | 0 |
| For a repaired frame, the search and a second commit | 36 to 72 | The same | 3 |

## Kept

| change | what it gains by itself |
|---|---|
| Only a backlog of kept frames quickens the pulse | Full model: 34.4, 38.9 and 33.9 µs became 30.3, 35.4 and 33.0. In the half model's profile, the log and the links fell from 3.2 to 1.8 µs. A late import of 800,000 frames took 7.3, 6.6 and 7.0 s against 6.3, 6.4 and 7.1, and 65 s either way without counters |
| A station writes once in a pulse | Half model, in turn: clean frames took 131, 97 and 98 ms against 141, 114 and 101, and the player 14% less CPU. **The nodes' CPU did not move:** 33.9, 29.5 and 28.1 µs against 32.9, 30.4 and 27.5 |
| A subscription's advance rides in its readings' entry | It is now as prompt as a plain reader: 102 ms against 98, in one pair. Before, its median was 98 ms against 53, in one pair whose player was late. A follower's subscribers still need the second commit |
| Verdicts are served with their readings | The forwarder had waited 40 ms for one. Its cost was not timed by itself |
| No `setsockopt` before a read, outboxes made when they are needed, and stations' recent frames read ahead | At most 0.5 µs together, by the profile. Too little to time |
| Stations are read every 10 ms while leaders change | Not timed by itself. It takes up to 62 ms off a failover. `TestFailover` gave 181, 198 and 221 ms after kills |

I had expected one write in a pulse to halve the reading. But most of that cost is for each cold connection, and not for each message.
The first version took its margin from the receipts' delays alone. In the full model its starved senders missed pulses, and clean frames took 138, 124 and 127 ms against 124, 123 and 115.
The margin now follows the sender's own lateness too. That was checked only in the half model.

## Tried and not kept

`experiments/pulse/trial.patch` has these. All are of the full model on a normal day, with the first version of the margin.

| design | µs a report | clean and confirmed, p99 in ms | receipts, p99 in ms |
|---|---|---|---|
| As kept | 30.3, 35.4, 33.0 | 138, 124, 127 | 160, 154, 154 |
| `express`: confirmed frames go every 18 ms, and they are a quarter | 36.8, 38.2, 34.9 | 59, 62, 60 | 165, 166, 166 |
| The same, with all confirmed | 38.5, 39.4, 35.8 | 58, 61, 56 | 114, 117, 113 |
| `halves`: a pulse of 36 ms, in which half of the stations write | 26.6, 36.5, 27.7 | 102, 114, 100 | 113, 127, 110 |
| A pulse of 60 ms | 26.3, 36.6, 26.9 | 130, 130, 122 | 181, 191, 160 |
| All threads, and all pollers at once | 29.8, 33.5, 28.5 | 119, 142, 127 | 144, 165, 153 |
| `lazy`: a receipt in every second pulse | 30.3, 32.7, 29.7 | 156, 154, 162 | 237, 238, 243 |
| `piggyback`: a receipt just before the next read | 28.8, 33.8, 28.4 | 145, 146, 148 | 213, 219, 218 |

The rows ran in a fixed order, and later ones tended to be cheaper, as the pulse of 60 ms shows. `express` ran last. So it costs 2 to 6 µs more than the first row, and up to 10 more than the runs just before it.

**A path for listening meters costs nearly as much for a quarter of the fleet as for all of it.** Every socket and every shard has such a frame most of the time, so it is just a shorter pulse.
The trial even knew the frames by their addresses. A real frame does not say that it is confirmed, and only its shard knows. So whoever wants those 60 ms can use `--pulse 20ms`.

Fewer receipts add a pulse to the longest wait around a failure. `halves` is the most promising. It was left out because its cost could not be told from the drift,
and because it doubles the requests between nodes, which grow with the square of their number.

## What remains

In the half model, stations take 4.4 of 23.6 µs. Receipts are 2.0 of that, reads and TLS 1.4, and admitting 0.8. The links take 1.3, the log 0.5, and Go's scheduler and monitor 1.1.

A failover is the sum of four waits. A report may have waited 100 ms when its node dies. Linux then frees the process's memory before it closes the sockets, at 68 ms a GB on small pages and 6 on huge ones.
Elections take about 30 ms, and the commit another 30. So 300 ms needs a node with under 2 GB on small pages. A second process that shares the memory would remove that wait, but needs assembly, and was not built.
