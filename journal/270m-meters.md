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

## The next questions

Do 16 nodes carry the same load, and if not, what gives way? How does a report's cost on many nodes differ from that on three with the same load each, by profile? And at what load do 24 nodes break?

## What status calls cost

They took 5.2% of all CPU in 0.7's overload. The profile of that run shows that the callers were the nodes, which each judge the whole cluster once a minute, and not the load machines.
Three quarters of it went to sorting the credentials that were not connected, of which each run had left another 18,000. Every reader sorts them again, so the nodes no longer do.

The sort also held the roster's lock, which every status and every scrape needs. That is the likely reason why a busy node's metrics did not answer for 20 s. The script records the slowest scrape.
