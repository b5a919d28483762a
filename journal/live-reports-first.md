# A backlog that fills the cores

**Problem.** A backlog drained at 55% of what the cluster could take. Live reports and backlog shared every queue, so the only way to keep live ones prompt was to keep the cores at 85%. And the rate sought that point through a loop of half a second, so it swung by a factor of two.

## The choice

| option | result |
|---|---|
| Drop the limit on the cores' use, and keep the loop | Nodes held to 0.45 cores never reach that limit, so they show this. The rate swung from 22,000 to 42,000 a second, and live p99 was 502 ms |
| No turns | 41,000 to 45,000 a second until the first stations were done, but live p99 was 746 ms |
| A line for each shard inside the node (chosen) | 31,000 to 43,000 a second, and live p99 was 429 ms. It recovered 98.3% of the backlog, against 97.5% in the first row |
| Two classes of entry at the leader and in the log | Not built. Followers must apply entries in order, so a live one would still wait behind backlog there |

Each row is one run on a busy machine. Nodes so small spend much on fixed costs, so the rows differ less than real ones do.

Backlog now only tops up a shard's reports in flight to 130 ms of that shard's pace. That loop takes one pulse. The slow loop of turns no longer seeks the cluster's pace: it gives what the lines were served, a little more if they are short and a little less if they are long.
A line holds a report for at most 0.6 s, since a station doubts a node that answers nothing for 0.9 s.

## Where the time goes

    bin/outage bin/reweave --profile full --meters 2000000 --stations 1800 --outage 25m --speedup 13.5 --passes 15s

That is 9.9M spooled reports beside 90,000 live ones a second, on three nodes of 4 cores of an idle machine of 32. The two programs ran in turn, three times each, and every audit was clean. The new runs had a trace compiled in, and each tried other settings, as below.

| | 0.7 | new |
|---|---|---|
| Cleared in, s | 47.2, 40.6, 48.2 | 24.0, 22.7, 23.4 |
| Reports a second once the pace had risen | 280,000 to 400,000 | 490,000 to 630,000 |
| An hour of 27M meters at those runs' middle pace, minutes | 23 | 11 |
| Cores of a node in use then, of 4 | 3.2 | 3.6 |
| CPU for a report, µs | 30.9, 28.1, 31.6 | 20.3, 19.7, 20.6 |
| The limit: the run's reports at that cost on 12 full cores, s | 36, 32, 38 | 20, 20, 21 |
| Live delivery's p99, ms | 299, 234, 406 | 614, 525, 602 |
| The load generator's own lateness at p99, which is part of that, ms | 14, 13, 111 | 354, 303, 283 |
| Recovered of the backlog, % | 96.0, 96.2, 96.3 | 97.4, 97.5, 97.5 |
| Recovered of live traffic, % | 95.9, 96.0, 96.0 | 97.7, 97.7, 97.7 |
| Second passes afterwards | Not done in 15 s | 6.1, 7.1, 6.2 s |

So the drain is twice as fast. About 1.5 times comes from a cheaper report, which includes all other work since 0.7, and the rest from fuller cores and from live traffic being a smaller part. The first 5 s run at under half of the pace, while it rises.
In the new runs the search's workers were busy for 7 to 11% of their time, and no search waited. Reports queued for 35 to 73 ms, and backlog waited 130 to 150 ms in its lines. There is no long tail, since all stations replay the same seconds.

| settings of the new runs | window, ms | wait for a core that counts as crowded, ms | reports a second from 5 to 20 s |
|---|---|---|---|
| First (kept) | 130 | 50 | 568,000 |
| Second | 130 | 150 | 604,000 |
| Third | 180 | 150 | 568,000 |

Those differ by less than 0.7's own runs do.

## What stands in the way

- **Three times the pace is missed.** The cores are 90% full, so pacing has at most a tenth left. The rest needs a report of 15 µs, where it is 20. On the small nodes, applying entries was 24% of the CPU, the stations' sockets 10%, writing feeds 10%, and the search 4%.
- **Live p99 under 500 ms is not shown at this size.** The load generator runs 1,800 real agents in one process, and at this pace it was itself 300 ms late. Half of the 5 s intervals were under 400 ms. It needs a second load machine.
- **The backlog recovers 0.2 to 0.3 points less than live traffic,** against an aim of 0.2. I did not trace that.
- **A slow node slows more than its share.** Each shard has its own line, so the others pass it for 0.6 s. But a spool is read in order and has reports of all shards, so in the end the slowest leader sets the pace, until its shards move.

With one of the small nodes killed a third of the way through, the pace stayed at 40,000 a second, live p99 was 509 ms, and the audit was clean.

## The second round

### A short outage left no bookmarks

On small nodes the backlog recovered a whole point less than live traffic. These runs have 200,000 meters and 25 minutes of outage, with one seed, and count the lost among 13,383 readings with no clean copy.

| | lost |
|---|---|
| Next to no live traffic, so that nothing is overtaken | 189 |
| Live traffic that overtakes about half of the meters | 329 |
| The same, with the index's annex no longer waiting for the fit's spare time. That was my first guess, and was taken out again | 346 |
| The same, and a late held copy tells a shard of the backlog | 187 and 181, and 188 with a node killed |

A reading that passes only one or two counters leaves a bookmark only while the shard has a backlog, since most such gaps are losses on the air. The shard learned of one when a reading was overtaken. But stations replay in the order in which meters send, so a fifth of the fleet had sent live before that happened.

### The pace

A node's rate now begins at 50 reports a second for each station, and [waiting groups get a worker at once](a-faster-import.md#the-idle-quarter-again) while turns are long. Neither was timed by itself. The command above ran three times in turn, with the same settings, and every audit was clean. The host withheld some cores in the third pair.

| | 0.7 | new |
|---|---|---|
| Cleared in, s | 51.6, 41.7, 58.6 | 23.4, 22.0, 26.6 |
| CPU for a report, µs | 32.7, 28.3, 33.5 | 20.9, 19.4, 21.7 |
| The limit: the run's reports at that cost on 12 full cores, s | 40, 32, 42 | 21, 19, 22 |
| Half and all of the stations had finished, s, in the first run | 51.3, 51.6 | 23.3, 23.4 |
| Cores of a node in use once the pace had risen, of 4 | 3.1 to 3.3 | 3.4 to 3.7 |
| Live delivery's p99, ms | 306, 250, 902 | 608, 413, 586 |
| The load generator's own lateness at p99, ms | 9, 10, 655 | 360, 166, 348 |
| Recovered of the backlog, % | 95.9, 96.1, 95.6 | 98.62, 98.62, 98.63 |
| Recovered of live traffic, % | 95.9, 95.9, 95.9 | 98.50, 98.50, 98.51 |
| Second passes afterwards, s | Not done in 12 | 7.9, 6.4, 6.9 |

- **That is 1.9 to 2.2 times the pace of 0.7, where 2.9 was the goal.** The cores are 90% full, so it needs a report of about 15 µs. In a profile at this size, applying entries on three replicas was 48% of the nodes' CPU, and the rest of the groups' turns 15%.
- **Live p99 is under 500 ms only while the load generator is on time.** In three other runs, before the change to the workers, it was 14 to 86 ms late, and p99 was 277 to 350 ms. Two of those had `--memory-gb 60`, which puts its collector off. One of them had a window of 100 ms, and the lowest p99. The host was too uneven to judge that window's pace.
- **`drain-pace.sh` of the study has not passed.** It needs seven cores, and had five. It drained at 57% of the nodes' capacity, against 80%, with the load generator 1.1 s late. Its passes took 9 s.
