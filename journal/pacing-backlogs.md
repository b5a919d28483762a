# Pacing the stations' backlogs

**Problem.** An agent sent 500 spooled reports a second, whatever room the cluster had. The busiest station then needed 20 minutes for an hour, however large the cluster.
Meanwhile the fleet as a whole overloaded the nodes, and a transmission's copies came minutes apart. The goals were an hour of 27M meters in 8 minutes on three nodes of 4 cores, and live delivery within 0.4 s at the 99th percentile.

## The choice

Nodes give turns by the time at which reports were heard, oldest first over the whole cluster. [Overload](../docs/overload.md#backlog) has the rules. These were thought through, and not built:

| option | why not |
|---|---|
| A rate for each station | It sets the pace, but stations drift apart, so copies do not meet |
| One node runs a clock for all | It needs a successor, and a rule for every station that is behind the clock |
| A window of reports that are granted and not yet received | It would come back in lumps, and a stuck station would keep its part |

## At 27M meters

These are single runs of `benchmarks/outage` on one machine of 32 cores, with 1,800 stations, `lean` water readings and 89,000 live reports a second. They were made before the work on the cost of a report.
Three repeats were planned, but setting up took longer than I had allowed for. Every audit was clean. Second passes had only 6 s, so the unpaced stations may have gained more later.

| stations | outage | cleared in | an hour, extrapolated | live p99, and its worst 5 s | backlog recovered | live recovered | cores of a node |
|---|---|---|---|---|---|---|---|
| 500 a second each | 2 min | 52 s | 26 min | 781 and 934 ms | 80.6% | 82.7% | 3.9 |
| Turns, up to 85% of the cores (chosen) | 5 min | 132 s | 26 min | 258 and 317 ms | 90.4% | 90.3% | 3.3 |
| Turns, up to 70% | 3 min | 154 s | 51 min | 146 and 178 ms | 90.9% | 90.5% | 2.6 |

In the first run the load generator was itself 553 ms late at p99, which is part of its waits.

**The 8 minutes are missed.** I had guessed that the fixed rate was the limit, but the nodes' CPU is. Live traffic took 2.3 of a node's 4 cores, and each further report about 13 µs over the three nodes.
Eight minutes need 665,000 such reports a second, which is 2.9 more cores on each node. By that arithmetic the goal needs both costs to fall by 35%, or nodes of 6 or 7 cores. The turns would then use the room by themselves, down to the 5.1 minutes of the busiest station.

Two leads remain. The rate was still rising after 80 s, from 224,000 to 321,000 reports a second at nearly the same CPU, so a real hour may take under 26 minutes. I did not find out why.
And a run at 96% of the cores was prepared, but not made. The unpaced run suggests that it would cost the 0.4 s.

A scaled-down day, with a node killed 10 s into the drain, had a clean audit. No spool gave up a report, and 90.8% of the backlog was recovered.

## Thin uplinks

The client kept 3 s of backlog in flight, so live reports waited that long. The time to an acknowledgement is a poor signal, since it is mostly the node's own work.
A turn therefore echoes the station's clock, and the window narrows when that round trip has grown by 125 ms.

| 12 stations at 128 kbit/s, one run each | live p99 | cleared in |
|---|---|---|
| Before | 3,507 ms | 20 s |
| With the window | 232 ms | 26 s |

At first the whole window went as one message, and in the unit test's model the link then idled a third of the time. A message now has at most a quarter of it.
