# 270M meters on separate machines

## The question

Release 0.7 fell behind on 24 nodes of 4 cores once one was killed, and any slow machine set the pace of all. Work now follows each machine's pace, and a report costs less.
Do 24 nodes now carry 900,000 reports a second for five minutes, while one is killed and rebuilt and another is held to half of its cores? If not, where does their time go?

One machine cannot say. The nodes alone need 96 cores and 200 GB, and what grows with the cluster shows only with 96 shards, 18,000 stations and eight meters at each address.
[`benchmarks/machines.sh`](../benchmarks/README.md#separate-machines) runs it.

## The first run

**The 24 nodes carried the load, and gave up no report. But receipts missed their 1 s, and the audit was not clean.** This is one run of 6e369d8c.
Each node had 4 cores of an AMD EPYC virtual machine of 6, with round trips from 2 ms. Twelve more machines of 6 cores played the load. Node 1 was killed after 40 s, and started empty 10 s later. Node 12 was held to 2 cores from 150 s on.

| | must | measured | release 0.7, in its own run with a kill |
|---|---|---|---|
| Reports given up | None | None of 270M | 8.3M of 98M |
| Refused at first | Under 0.5% | 0.06% | Not counted |
| Recovered within 10 s | 98% | 98.6% | Not counted |
| Receipts at p99, in each 5 s from 10 s after each fault | 1 s | **Missed.** In the middle load machine, 3 of 61 intervals were over, up to 1.6 s. In the worst, up to 5.9 s | Over 40 s |
| CPU for a report | 1.15 times that of three machines | 44 µs. Three were not run | 68 µs with no fault |
| The audit | Clean | No reading was wrong, repeated or lost. **Six verdicts were seen after 11.4 s at most** | Did not finish |

The six were all of one load machine, which was itself 1.5 s late at p99, and came before either fault. A verdict that is read afterwards counts up to 2 s too long. So they may be that machine's lateness, but the run cannot show it.
Ten of the twelve load machines had a p99 of 0.46 to 0.80 s over the whole run. The other two, which were the latest themselves, had 1.2 and 2.8 s.

| | filling | the storm | the minute after |
|---|---|---|---|
| The work | 270M meters, and 540M clean reports | 270M reports | Second passes, and the audit |
| It took, s | 377: 90 for the import and 265 for the readings. Release 0.7 took 323 and 479 | Paced | |
| The limit, s, as counted for 0.7 | 2 and 10 | 0.8 µs a report, without the search | |
| Half, 90% and all of the load machines had finished, s | 377, 377, 377 | | |
| The node's own code, % of its cores | 45 | 32 | 7 |
| Its system calls, % | 10 | 10 | 2 |
| The network's work, and the rest, % | 7 | 17 | 5 |
| Idle while the disk works, % | 1 | 1 | 0 |
| Withheld by the host, % | 5 | 6 | 5 |
| Idle otherwise, % | 30 | 34 | 80 |
| Idle on the busiest and on the freest machine, % | 9, 59 | 13, 52 | 40, 92 |
| A node's most memory, GB | 7.7 | 7.7 | 7.6 |
| The slowest scrape of the metrics, s | 0.24 | 0.86 | 0.24 |

What the idle cores waited for was not traced. The load machines end together because each waits for all shards.

- **The rebuild took 83 s in the storm,** with no refusal at the load machine that was watched.
- **A machine that was slow by itself lost ten of its 13 replicas** while the cluster filled, and had not got them back 12 minutes later.
- **The node on two cores kept its leaders for 12 s,** then gave up all of them and half of its replicas. It took its leaders back by steps, and was through at 282 s. The watched machine's refusals all came in the last 35 s, so taking them back was the first suspect. [The cause was another node](room.md).
- **Second passes:** 50 were owed when the storm ended, and 13 a minute later. Some were still owed two minutes later, so that target is missed at this size.
- **A node logged 68 MB.** Nearly all of it is the audit log of reads, since each load machine opens a stream in each shard every 2 s to see where the feeds end, and each line lists 64 stations.

Not run: 16 and 12 nodes, three nodes for comparison, and a load that breaks it. The machines' disks were half full, so 12 nodes need larger ones.

## The later questions

Do 16 nodes carry the same load, and if not, what gives way? How does a report's cost on many nodes differ from that on three with the same load each, by profile? And at what load do 24 nodes break?

## Sixteen nodes

**They did not carry the load.** This is one run of 2366b38e, with twelve load machines of 8 cores. Node 1 was killed after 60 s and rebuilt, and node 9 was halved at 170 s.
The stations gave up 1.4% of the reports, and 94.5% were recovered at the load machine that I read. Receipts passed 1 s before either fault, and took minutes at the end. Verdicts were late.

Two nodes were under 5% idle throughout, and kept four leaders each, while four others were 20 to 30% idle. Their shards refused reports, and drained at one node's pace after the load had ended. They were only a little slower than their peers, so by the rule of that time they gave up nothing. [That rule has changed](room.md), and sixteen have not run since.

## Twenty-four again, on bad hosts

This is one run of b9a8d928, with the same faults. The hosts withheld 12% of the cores on average, and **half or more from three or four nodes at any time**. Six load machines were themselves 0.1 to 22 s late at p99, so only the six others say anything of waits.

| | must | measured |
|---|---|---|
| Reports given up | None | None |
| Refused at first | Under 0.5% | 0.07% |
| Recovered within 10 s | 98% | 98.3%, at the eleven load machines that had finished |
| Receipts at p99, in each 5 s | 1 s | **Missed.** At the steadiest machine, 57 of 61 intervals were under, and the worst took 2.1 s |
| CPU for a report | 1.15 times that of three machines | **52 µs against 42.** One of the three's load machines was starved too. On better hosts, 16 took 46 against 27 |
| The audit | Clean | No reading was wrong, repeated or lost. **One shard's verdicts came up to 21 s late.** [That is mended](room.md), and has not run on machines since |

| % of the nodes' cores | 16: filling | 16: the storm | 24: filling | 24: the storm | 24: the minute after |
|---|---|---|---|---|---|
| It took, s | 554 | Paced | 530 | Paced | |
| Half, 90% and all of the load machines had finished, s | 554, 554, 554 | | 528, 529, 530 | | |
| The node's own code | 52 | 51 | 42 | 40 | 14 |
| Its system calls | 9 | 13 | 9 | 10 | 4 |
| The network's work, and the rest | 5 | 14 | 6 | 12 | 5 |
| Idle while the disk works | 1 | 1 | 2 | 1 | 0 |
| Withheld by the host | 3 | 6 | 7 | 12 | 12 |
| Idle otherwise | 30 | 15 | 34 | 25 | 65 |
| Idle on the busiest and on the freest machine | 13, 51 | 3, 33 | 19, 44 | 10, 33 | 6, 83 |
| A node's most memory, GB | 10.0 | 12.0 | 8.5 | 10.1 | 9.8 |

- **Second passes are the largest waste.** Unpacking old blocks of the feeds took 10.6 of the 56 µs in a profile from before either fault, and the logs show rounds that worked for 13 s to search one report. Three minutes after the storm, 402 passes were owed. Rounds were lost whenever a leader moved, and the logs have 2,238 lines on elections.
- A node logged 2 MB, where it had logged 68.

### The load that breaks it

The same nodes were then offered 2.2M reports a second for 40 s. The steady load machines had all of theirs taken within about 2 s for 25 s. Then a few shards fell behind and refused 4% of the reports as unavailable, receipts took 16 s, and recovery fell to 96.7%.
Nothing was wrong, repeated or lost. Most load machines could not keep up with this load, so the cluster had somewhat less than that. What breaks is still a few shards, whose slow nodes cannot hand their work to full peers.

Twelve nodes have not been tried. They need more disk than these machines have.

## What status calls cost

They took 5.2% of all CPU in 0.7's overload. The profile of that run shows that the callers were the nodes, which each judge the whole cluster once a minute, and not the load machines.
Three quarters of it went to sorting the credentials that were not connected, of which each run had left another 18,000. Every reader sorts them again, so the nodes no longer do.

The sort also held the roster's lock, which every status and every scrape needs. That is the likely reason why a busy node's metrics did not answer for 20 s. The script records the slowest scrape.
