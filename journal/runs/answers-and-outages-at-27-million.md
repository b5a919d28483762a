# Answers and outages at 27 million meters

These ran on fresh 32-core AMD EPYC virtual machines that ran nothing else, with three nodes of 4 cores and `full` water readings. **Every audit was clean.** Waits are in ms.
An asterisk marks a run in which the host withheld about a core or more for some of the load. The product is that of 3315c11d, unless a row names c58a1e09.
The builds had a hook that took a CPU profile for 5 s in most runs of seed 71001 on 3315c11d. In the runs with 900,000 meters and no lock, the forwarder also had counters for its stages.

## Answers

    CASES="fleet fleet-kill" benchmarks/run.sh answers

The load is 30,000 readings a second through 1,800 agents. A run of 27M meters takes six minutes, so the search used 900,000 meters at the same rate, for 14 or 20 s. The seed is 71001, unless a row names another.

| mock server | meters | forwarders | clean p50, p99 | repaired p50, p99 | RX1 of prompt frames, % | longest pause | load late, p99 |
|---|---|---|---|---|---|---|---|
| In the agents' process | 27M | 4 | 4,164, 20,848 | 3,788, 21,190 | 20.5 | 17,131 | 975 |
| | 0.9M | 1 | 1,729, 6,552 | 1,820, 6,626 | 18.9 | 6,105 | 64 |
| In its own process | 0.9M* | 1 | 1,370, 4,583 | 1,391, 4,637 | 23.3 | 5,378 | 414 |
| | 0.9M* | 4 | 824, 7,602 | 821, 7,872 | 35.4 | 8,761 | 122 |
| | 0.9M*, `--pulse 36ms` | 4 | 1,522, 7,337 | 1,567, 7,392 | 19.6 | 8,154 | 1,147 |
| | 0.9M, at half the rate | 1 | 76, 129 | 75, 198 | 100.0 | 101 | 3 |
| The same, with no lock | 0.9M* | 1 | 941, 4,311 | 857, 4,193 | 33.2 | 5,745 | 45 |
| | 0.9M*, seed 71002 | 1 | 753, 2,026 | 691, 2,113 | 34.8 | 643 | 11 |
| | 0.9M | 1, tuned | 179, 1,290 | 192, 1,324 | 93.8 | 154 | 5 |
| | 0.9M, seed 71002 | 1, tuned | 136, 710 | 129, 706 | 95.2 | 78 | 9 |
| | 0.9M* | 2 | 103, 239 | 101, 265 | 99.9 | 118 | 25 |
| | 0.9M* | 4 | 99, 207 | 101, 249 | 99.9 | 96 | 21 |
| | 0.9M | 4, tuned | 93, 181 | 95, 240 | 99.9 | 105 | 44 |
| | 0.9M, `--pulse 36ms` | 4, tuned | 65, 146 | 69, 188 | 99.9 | 76 | 20 |
| **c58a1e09** | **27M** | 4 | 99, 233 | 102, 269 | 99.9 | 142 | 66 |
| **c58a1e09** | **27M, both kills,** seed 71002 | 4 | 99, 301 | 102, 343 | 99.4 | 292 | 15 |

| the last two runs: true, reported | `fleet` | `fleet-kill` |
|---|---|---|
| Retries saved | 15,594, 15,599 | 15,386, 15,384 |
| Late answers | 13,643, 13,548 | 14,447, 14,242 |
| Retries sent after a delivery, and retries heard | 2,008, 1,718 | 1,607, 1,457 |

The last row differs by 14% and 9%. The harness counts what was sent, and the cluster what it could tell for a repeat. The difference was not traced.
A confirmed reading took 1.010 and 1.009 transmissions. A report took 51 and 46 µs, a node 5.8 GB, and the forwarders 3.4 and 3.7 cores together. The longest receipt at the kill took 579 ms.

**The first collapse was mostly the harness's.** A forwarder has 64 datagrams in flight, so it sends only as fast as the server acknowledges. Once answers are late, meters repeat, and the load grows by half or more.
I first blamed the agents' scheduler and collector, but a process of its own did not cure the server. I then blamed the subscription's window, but one shard carried 2,800 readings a second with no lag.
The mock's readers shared a lock with its timers, which held it while they sent. It now has one goroutine that only reads and acknowledges.

**One forwarder does not carry this fleet.** It passed on 55,000 to 73,000 copies a second, of about 80,000. One goroutine sends them all, and takes the lock on the fates four times for each, while the collector uses a fifth of the CPU.
The *tuned* forwarder builds each `rxpk` before `Server.push` takes that lock, and has `debug.SetGCPercent(400)`. The two were not timed apart. It just kept up, in 636 MB against 292.
It was not kept: it still misses 99%, and its host was calmer in both pairs. The manual now asks for shares. The next thing to try is a pusher for each part of the gateways.

**The 100 ms for clean frames are missed, and so are the 250 ms for repaired ones.** With 900,000 meters, a reading was 75 ms old on average when a forwarder got it, which is mostly the pulse of 72 ms.
It then waited 20 ms for the pusher, since a pulse's frames come at once, and the mock took 3.5 ms to acknowledge them. Half the pulse gave 146 and 188 ms, for 60 µs a report against 52.
The load's lateness is part of every wait: the agents and their player take 12 to 14 cores in one process.

**`fleet-unmodified` gave nothing to use.** With 900,000 meters and seed 71002, the host withheld four cores, and about 290,000 datagrams were dropped at full sockets. It had 90.8% in RX1, a p99 of 27 s, and 1.23 transmissions for a confirmed reading. It was not repeated.

## One forwarder

    SHARES=1 CASES="fleet fleet-kill fleet-unmodified" benchmarks/run.sh answers

These ran in turn, with 27M meters. 0dcef1fb has the fixed window of 64 datagrams, and 7933a723 [one that follows the path](../a-window-that-follows-the-path.md).
That window [later proved to lose readings](check-of-window-and-passes.md) at a small socket buffer, so it now needs `--large-buffer`, and narrows after an overflow. These runs were not repeated after that.

| case, seed | commit | clean p50, p99 | repaired p50, p99 | RX1 of prompt frames, % | longest pause | sent for a confirmed reading | load late, p99 |
|---|---|---|---|---|---|---|---|
| `fleet`, 92001 | 0dcef1fb | 670, 2,452 | 638, 2,493 | 38.0 | 7,947 | 1.866 | 70 |
| | 7933a723 | 100, 228 | 89, 246 | 99.8 | 126 | 1.007 | 19 |
| `fleet-kill`, 92002 | 0dcef1fb* | 5,137, 26,884 | 5,047, 32,661 | 3.6 | 16,819 | 6.595 | 3,195 |
| | 7933a723* | 139, 1,098 | 131, 1,015 | 92.9 | 1,159 | 1.024 | 65 |
| `fleet-unmodified`, 92001 | 0dcef1fb | 64, 2,463 | | 98.9 | 35 | 1.125 | 35 |
| | 7933a723 | 16, 92 | | 99.8 | 32 | 1.099 | 12 |

**A forwarder that falls behind costs more battery than having none:** 1.87 transmissions against 1.10. Killing the only forwarder pauses every shard for a second of the 30, where killing one of four paused a quarter of them.

[The manual](../../docs/performance.md#answers) has `report`'s counts. With no fault, two are exact, and the retries heard are 0.6% short. With the kills they are 3.7% short, and with unmodified meters 2.7%. Those remainders were not traced.

## Outages

    CASES="fleet live hour day gap rejoin hour-kill day-kill" benchmarks/run.sh outage

The runs of c58a1e09 went two at a time, each on 16 cores of its own. No spool gave up a report.

| case | commit | seed | recovered, % | of so many | live recovered, % | live p99, and its worst 5 s | cleared, s | bytes a spooled report | passes owed after a minute |
|---|---|---|---|---|---|---|---|---|---|
| `fleet` | | 71001 | 98.1 | 359,047 | 98.1 | 306, 386 | 112.5 | 70.7 | 12 |
| `live` | | 71001 | 98.3 | 6,153 | 98.3 | 109, 116 | | | 0 |
| `live` | c58a1e09 | 71002 | 98.2 | 6,195 | 98.2 | 110, 122 | | | 0 |
| `hour` | c58a1e09 | 71001 | 98.5 | 15,995 | 95.9 | 146, 162 | 10.7 | 72.0 | 0 |
| `hour-kill` | c58a1e09 | 71001 | 98.5 | 15,995 | 94.9 | 152, 151 | 11.1 | 72.0 | 0 |
| `day` | c58a1e09 | 71001 | 98.8 | 19,181 | 96.1 | 171, 184 | 15.6 | 73.0 | 0 |
| `day-kill` | c58a1e09 | 71001 | 98.8 | 19,181 | 94.8 | 193, 188 | 12.4 | 73.0 | 4 |
| `gap` | | 71001 | 94.0 | 4,182 | 94.0 | 117, 125 | | | 0 |
| `gap` | c58a1e09 | 71002 | 93.9 | 4,174 | 93.9 | 116, 122 | | | 0 |
| `rejoin` | | 71001 | 97.0 | 3,928 | 97.8 | 17,818, 18,842 | | | 12 |

The kills came after 10 s, and so in the drain's last 1 and 2.4 s. No node was killed in a drain of 27M meters. The waits of `rejoin` are those for its keys.

**The rejoin misses its goal of 1 point, by 0.1 to 0.3.** On a busy machine, with `--passes 8m`, the passes ended after 134 s, with 97.1%. The same traffic with `--rejoin 0s` gave 98.2%.
So [the earlier 81.3%](figures-of-release-0.6.md) did not repeat, and the passes that are owed after a minute add little. The 43 or so readings that make the difference were not traced, and no remedy was tried.

**An hour's backlog takes 22.5 minutes, against a goal of 8.** That is extrapolated from five minutes, or 26.6M reports. The nodes took 237,000 spooled reports a second beside the live ones, on 3.1 to 3.3 of their 4 cores.
The goal needs 665,000. The bottleneck is the nodes' CPU, and the profile is flat: stations' sockets have 5%, packing's `putDense` 3%, and nothing else over 2%.

I tried turns up to 95% of the cores, in place of 85% (`coreUse` in `admit/control.go`), with a smaller fleet at the same rates and 8.9M spooled reports:

    METERS=1800000 OUTAGE=25m OUTAGE_FLAGS="--stations 1800 --speedup 15 --passes 1s --spool-mb 9000" CASES=fleet benchmarks/run.sh outage

| seeds 71001, 71002 | cleared, s | live p99 | its worst 5 s | recovered, % | the cores' wait for the host, s |
|---|---|---|---|---|---|
| 85% | 39.9, 38.4 | 315, 286 | 438, 338 | 96.5, 96.1 | 28, 28 |
| 95% | 27.0, 26.3 | 304, 296 | 349, 341 | 96.4, 96.3 | 2, 3 |

That would make an hour about 16 minutes, and [I had wrongly expected](../pacing-backlogs.md) it to cost the 0.4 s. It was not kept, because above 88% a node stops packing its feeds and stops its second passes, which is probably where much of the gain comes from.
By arithmetic, a long drain would then store 190 bytes a report in place of 73, and push out the history that second passes read. That cost has to be measured first.

### A node is killed in the drain

`fleet-kill` ran once at 27M meters, on a593625b with seed 93001. The audit was clean, and 98.0% of the backlog and 98.1% of the live readings were recovered, with 20 passes still owed after two minutes.
**But it took 191 s, which makes an hour 38 minutes, and live delivery's p99 was 1,120 ms,** or 2,278 in the worst 5 s. The cores waited 225 s for the host, and the load was 342 ms late.

It was slow before the kill too, so I suspected the changes since 0dcef1fb. The smaller fleet above then ran on both, in turn, on an Intel Xeon whose other cores were busy. That shows no loss of speed.

| seeds 94001, 94002 | cleared, s | live p99 | load late, p99 | µs a report |
|---|---|---|---|---|
| 0dcef1fb | 27.0, 25.3 | 302, 544 | 82, 440 | 22.3, 21.2 |
| c1d44357 | 22.0, 16.3 | 426, 283 | 299, 158 | 18.7, 13.3 |

With only 90 s for the passes, `rejoin` recovered 96.3 and 97.5% on a593625b, and 98.0 and 98.2% on 0dcef1fb, whose passes had ended by then. Those were seeds 93002 and 93003.
On c1d44357 the second seed gave 98.3%, once its passes had ended after 100 s. So they now come a little later.

## Disk

    PAYLOADS=random METERS=2000000 DURATION=150s INTERVAL=30s benchmarks/run.sh disk

Each cell has a replica's bytes for a report, in the four intervals after the first. The first two runs went side by side.

| payloads | commit | seed | stored | written |
|---|---|---|---|---|
| water | c58a1e09 | 71001 | 56.0, 66.8, 73.2, 72.5 | 195.8, 162.9, 156.6, 155.2 |
| random | c58a1e09 | 71001 | 75.4, 77.7, 81.6, 81.2 | 172.6, 188.5, 179.5, 215.5 |
| random | | 71002 | 70.9, 79.0, 81.1, 79.7 | 183.4, 180.7, 175.1, 233.4 |

The manual takes what is stored from the last minute, and what is written from all four intervals. Release 0.4's figures were 67 and 153 for water, and 71 and 170 for random payloads.
At 81 bytes, a day of 27M meters is 630 GB. The two feeds were not measured apart, so the sizing divides that as it did before.
