# 270M meters on twelve machines

## The question

Do 12 nodes of 4 whole cores and 16 GB carry 270M water meters and 900,000 reports a second in a regional storm, while one node is killed and its replicas are rebuilt?
The audit must be clean, nothing may be refused, and recovery must be within a point of three nodes'. If not, what is the largest size that passes, and what stops the next?

One machine of 32 cores cannot say. The nodes alone need 48 cores and 170 GB. Even a quarter of them needs about 50 GB of disk, and three nodes have nowhere to rebuild a replica.

## The answer

**The target is missed.** With 270M meters, the nodes took 450,000 reports a second through a kill, with a clean audit, no refusal, and 92.5% recovered against three nodes' 92.6%.
They rebuilt the dead node's replicas in 15.7 GB each, but only once the storm was over, because the guard on memory held that back. At 600,000 they refused a few reports, and at 900,000 they were overloaded.

The machines' cores were not whole, so the question is still open for cores that are.

## The machines

The nodes had 12 AMD EPYC virtual machines of 8 cores, and were each confined to 4, so that the tunnel between the machines did not compete. That and the kernel took 1.2 to 2 further cores.
A cgroup limited each node's memory. The feeds had a disk of their own, of 8 GB, and the rest had 24 GB. Eighteen machines of 4 cores played the load, and used 2.2 to 2.6 of them at the full rate.

    reweave sim run --credential admin.pem --profile lean --scenario regional-storm --payloads water --meters 270000000 \
        --stations 18000 --rate 304000 --share I/18 --split-feeds --timeline 5s --json --start-at T

Under load the hosts withheld 0.5 to 1.5 of most machines' 8 cores, and up to 2.9. In run 2, one machine from which nothing was withheld did its share on 2.0 cores, while the other eleven needed all 4.
The second set of machines had older processors. A receipt waits for the slowest leader, so the worst machine sets the cluster's pace.

## First on one machine

A quarter of the cluster did not fit the disk that was free, so it ran with a quarter's traffic and a fifth of a quarter's meters: d41f45e4, three nodes of 4 cores, 13.5M meters, 4,500 stations, and 225,000 reports a second for 30 s, with a kill.
The audit was clean, nothing was refused, and 92.6% were recovered. A node used 2.1 cores, or 27 µs a report, and 4.3 GB. The player took 28 µs a report, which gave the number of load machines.
Its live heap foretold 12.9 GB for a node of twelve, which then had 12.8.

## Every run

Each is a single run. Runs 1 and 2 had d41f45e4, 48 shards, and a limit of 20 GiB, so that a peak would be seen and kill nothing.
The rest had other machines, ad5d1c96 with the changes below, and 16 GiB. They had 44 shards, whose 132 replicas lie evenly on 12 nodes and on 11. Of the usual 48, one survivor must take two.

| run | nodes | reports a second | acknowledged | recovered | receipt p99 | most memory | audit |
|---|---|---|---|---|---|---|---|
| 1 | 12, one killed | None: the load missed its start, twice | | | | **17.9 GB** in the rebuild, and **18.3** on the node as it returned | |
| 2 | 12, one killed | 900,000, for 50 s | **490,000 to 660,000** | | 11 s | **19.1 GB**, in the rebuild | None: the players ended each other |
| 3 | 12 | 900,000, for 25 s | **750,000, and then 510,000** | | 10 s | 14.0 GB | None: I stopped it |
| 4 | 12, one killed after 20 s | 450,000, for 150 s | All 67.5M, none refused | 92.5% | 0.72 s, and 1.8 at worst | 14.4 GB, and 15.7 in the rebuild | Clean |
| 5 | The 11 left | 600,000, for 35 s | All 21.0M, **13,419 after a refusal** | 92.1% | 1.2 s, and 3.9 at worst | 15.8 GB | Clean |
| 6 | Those 11, restarted on all 8 cores | 900,000, for 35 s | **690,000 to 850,000**; 3.1M were refused, and 2.1M given up | **84.4%** | 20 s | 15.8 GB | **Failed**: 6 late verdicts |

Run 2's rates are one load machine's, times eighteen, and two of the eighteen had ended by 45 s. Percentiles are the worst load machine's. In runs 4 and 5 the median one was 6 and 10 ms late at p99, and the worst 236 and 177.
A report took 67 µs in run 4 and 64 in run 5. Delivery's 99th percentile in each 5 s had a median of 0.44 and 0.81 s, and the slowest verdict took 7.3 s.

Run 3 left second passes that would have taken many minutes, and a player waits for those. So the later runs had a player that did not wait, and that left the earlier runs' meters out of its audit. None of those sent anything in the run that it audited.
Readings that second passes gave after a run were not audited.

The import took 244 s, the 540M earlier readings 360 s, and the index up to three minutes more. A node's tables took 14.6 GB of disk.

### More cores did not mend it

In run 6 the nodes used about 5 cores each, which they now shared with the tunnel. One host withheld 2 to 4 of its machine's 8. That node twice gave up its shards for a slow network.
Nothing was wrong, lost or repeated. The late verdicts took 10.0 to 10.4 s, and were all seen by the load machine that was 0.7 s late. `--split-feeds` adds up to 2 s to such a wait, so they may have been in time, but I cannot show that.

**Not explained:** once the load had ended, the stations' backlog went at only 50,000 and then 12,000 reports a second, while over 350,000 a second were refused, by one load machine's count. Most of the run's refusals were `SHARD_UNAVAILABLE`, although the status then had every shard taking reports.
The stations gave up after 10 s. A busy node's status also often took over the second that its peers allow, so they logged it as down, and its shards as having no leader.

### The rebuild waited for the storm's end

In run 4 a node's live heap was 13.4 to 13.6 GB, and the guard added 0.7 for what traces may still gain. It allows a twelfth replica up to 14.27 GB. So from 60 s after the kill it said that nodes lacked the memory, first two and then all.
The storm ended 70 s later, and it let the rebuild begin. All eleven replicas were installed within 25 s, and the peak was 1.5 GB under the limit. So the guard was too careful here by a hair, and **a rebuild under this storm was not seen**.
I did not loosen it further. A late rebuild costs time, and a wrong one takes the other nodes down.

Each survivor took one replica, so all eleven were "not ready" at once during the rebuild.

These meters have had two or three readings. An old fleet needs up to 330 bytes a session and not 190, so the sizing table's 24 nodes stand.

## What the first runs showed, and what changed

| finding | cause | change |
|---|---|---|
| 17.9 GB on a node with 15.3 in use | Two more replicas outgrew the index of senders, and the new one was made beside the old | The old one is given back first |
| 17.4 to 17.8 GB on nodes that took one replica | The collector's headroom grows to 2 GB in a surge, whatever is left of the machine | It is no more than fits |
| By its arithmetic the guard would allow no rebuild in 16 GiB | It counted every trace as whole, which is 1.5 GB that water meters never take | A trace with two readings counts as a sixth of a row larger. I first tried an eighth, and the test with random payloads failed |
| The roster and the status took 10.5% of the CPU | Every status walked all stations' credentials to find the few consumers', and each save sorted them | Consumers and admins have a map of their own, and a save does not sort. It was 1.8% in run 3, but with half as many credentials, since each start of the load issues 23,000 |
| A sixth of all garbage | A `strings.Replacer` of 6 KB was made for each station's name that was parsed | It is made once |
| A fifth of it | Key streams on the heap, and lessons' buffers that were dropped and grown again | Both are kept. With the row above, marking fell from 9.5% to 6.5% |
| One lost lesson costs a walk over a shard's traces | A queue held 3 s of a small shard's readings, but 0.3 s of these. I found this by reading | Its room follows the shard's size |
| Run 2's players ended with `ABORTED`, and one took four minutes longer to register for run 3 | All eighteen stored the same note of the fleet, and voided each other's tickets | One stores it. The change for registering came after these runs |

The changes were made together, and none was timed by itself. The two sets of machines differ too much to say what they gained in throughput. No node of the later runs outgrew its index, so only a test shows that change.

## The bottleneck

It is the CPU, and the profile is flat. These are shares of all twelve nodes' time in run 3.

| work | share |
|---|---|
| Applying entries, on three replicas | 24% |
| The leaders' checks and glimpses | 18% |
| Stations' sockets | 14% |
| The search | 10% |
| The collector, with its write barriers | 9% |
| Keeping the index of senders | 4% |
| Reading peers' links | 4% |

One part grows with the fleet. The simulator's addresses have 25 bits, so eight of 270M meters share each, where 13.5M seldom share one. Fetching those meters takes 7% of the CPU, and comparing their predictions with a damaged copy 7.5%. Both are within the rows above.
A fleet with more than one prefix would not be spared that, since a damaged frame is looked up under all. Trying first the meters that the station has heard before might win half of it. That was not tried.

The one undisturbed machine of run 2 took about 55,000 reports a second on 2.0 cores, in an overload and before these changes. Eleven such would need about 3 cores each for 900,000. That is an estimate, and the two undisturbed machines of the older kind needed 3.3 cores for less.

## Mistakes in the method

- The first two starts were set before the files had been copied, which took 40 s. The first killed its node all the same, which is run 1.
- So run 2 met a cluster whose replicas had just moved twice, and whose roster had three loads' credentials.
- I played the overload before the lower rates. It should come last, because of its second passes.
