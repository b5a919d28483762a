# Scaling out

## Problem

Ten times Fernmoor on 24 nodes, with each carrying at least 75% of what one of 6 does.

## First measurement (commits 16a776c and f68c188)

Virtual machines of 4 cores, 11.25M meters and 750 stations a node, offered more than they could take.

| nodes | accepted reports a second | a node |
|---|---|---|
| 3 | 417,000 | 139,000 |
| 6 | 830,000 | 138,000 |
| 12 | 1,320,000 | 110,000 |
| 24 | 1,740,000 | 73,000 |

That is 53%. I had expected the all-to-all forwarding to be the cause. A profile of one of the 24 showed
mostly other things, out of 10.9 CPU-seconds:

| cost | cause | change |
|---|---|---|
| 1.6 s serving feeds | Each of 14 load machines had both feeds filtered for its own stations, through a map | A bit sieve before the look-up. The scan itself remains, and is the test's and not an operator's |
| 1.2 s reading sessions | 270M meters in 2^25 addresses are eight to an address, read one after another | All rows at an address are fetched together |
| 4.2M refusals for the risk budget | Eight meters at an address fail more tag checks, and the load was twice the fleet's natural rate | Clean copies may draw on the search's share, and the budget grows with deliveries |

So the comparison is not of node counts alone: the larger clusters also have more crowded addresses and more
readers.

## Second look: the test was not the cause

I expected the 53% to be the test's own doing. Each load machine had the nodes search both feeds for its stations,
and on one machine with 16 shares that was 15% of a node.

| way to make the reading linear | result |
|---|---|
| Test the station before parsing a verdict, and keep more blocks in memory | The search went from 1.81 to 1.86 s of 18, which is nothing. It is cache misses, not parsing. Dropped |
| Load machines pass records to one another | Not built: a new protocol, and delivery times across unsynchronised clocks |
| Read the verdicts afterwards, as `--verdicts-after` did | It left the deadlines unchecked, and the readings still searched |
| Each machine reads its part of the shards whole, notes twice a second where the others end, and audits those afterwards against its notes | Feed serving fell from 2.60 to 0.15 s of 18. The audit is complete, deadlines included. Kept, as `--split-feeds` |

With it, the ratio was still 53%. The runs below are single overloads of 20 or 25 s, with 4 load machines for 6 nodes and
16 for 23. One of the 24 machines did not start, so I used 23 nodes, with shards in proportion.

| commit | nodes, shards | accepted a second, a node | what it showed |
|---|---|---|---|
| 38aface | 6, 48 | 137,000 | |
| 38aface | 23, 46 | 72,000, and 67,000 when offered only 89,000 | Both **failed the audit**: about 11,000 verdicts late, by up to 18.8 s. 8 to 10M `SHARD_UNAVAILABLE`. Nodes led 0 to 4 shards |
| 38aface | 6, 48, four clusters at once | 122,000 to 129,000 | My second guess was that my own machines crowd their hosts. That costs 8%, not 47% |
| bc3e516 | 6, 48, four clusters at once | 143,000 to 157,000 | |
| bc3e516 | 23, 46 | 84,000 | The limit on held copies was now a node's and not the cluster's. Still 6.4M `SHARD_UNAVAILABLE` |
| bc3e516 | 23, 46, `--pulse 60ms` | 80,000 | My third guess was the number of packets between 23 nodes. A third of the pulses gained nothing |
| bc3e516 | 23, 138 | 110,000 | 0.16M `SHARD_UNAVAILABLE` |

(One cluster of each four had five nodes. The bc3e516 runs left out the ordering of calls on meters, since its first
version made 16 imports at once fail; that was mended in f3380d7.)

### Long turns caused elections

The profiles at 6 and 23 nodes had the same shape, so no function was to blame. The count of elections was the clue:
34 in one 20 s overload, with no fault. A group served its whole inbox in one turn, up to 8 MB, and sent no heartbeat meanwhile.
With two shards a node the inboxes are long, and on a starved machine a turn outlasts the election timeout.
Each election stalls a shard, gives some node a third or fourth leadership, and makes held copies wait again.

Three nodes with six shards, sharing two cores of a busy machine, reproduce it. Three overloads of 20 s each:

| a turn serves | elections | slowest verdict | `SHARD_UNAVAILABLE` |
|---|---|---|---|
| The whole inbox | 5, 6, 14 | 8.5, 9.1, 9.9 s | 188,000, 364,000, 951,000 |
| At most 256 KB | 0, 0, 0 | 4.9, 4.9, 5.1 s | 187,000, 105, 89,000 |

Their throughput varied twofold with the machine's other work, and says nothing. Turns are now bounded, and a new cluster
gets six shards a node. I infer that the elections made the late verdicts at 38aface, and did not prove it.

### What a report costs more at 23 nodes

From profiles at bc3e516, in µs of the node's own CPU for each accepted report.

| | 6 nodes, 48 shards | 23 nodes, 138 shards | why |
|---|---|---|---|
| All | 11.8 | 16.2 | |
| Checking reports and candidates | 2.2 | 3.8 | Eight meters at an address, not two. This follows the fleet, not the nodes |
| Search | 1.0 | 1.5 | |
| The mesh | 1.0 | 1.6 | Smaller messages to more peers |
| Receipts | 0.7 | 1.0 | A batch's answers come at different times |
| gRPC | 0.5 | 1.2 | Mostly the load machines' looks at the feeds, each with a call for the topology. Those now need none, and share packets |

Of a machine's 4 cores the node gets 1.9. The tunnel takes 0.6 and interrupts 0.26, and the host withholds 0.3 at 6 nodes and
0.45 at 23, where a node sends 14,000 packets a second and not 10,000.

## The runs after those changes

AMD EPYC virtual machines on shared hosts, whose processors can differ by a factor of two, joined by a tunnel with a round
trip of 2 ms or more. Load machines have 8 cores. Every run is listed. No run had a wrong, lost or repeated reading, or a
verdict that named the wrong meter.

### Three nodes at their peak

Machines of 8 cores with each node confined to 4, 27M meters, 1,800 stations, and six load machines that audit both feeds
live. Runs of 60 s at 604,000 reports a second, in this order, each on a new cluster. Percentiles are the worst share's.
Every audit passed, and the load machines were at most 3 ms late at p99.

| commit | accepted a second, from 5 s on | in each 5 s | never accepted | acknowledgement p50, p99 | CPU a report | recovered |
|---|---|---|---|---|---|---|
| 285e093 | 599,000 | 573,000 to 627,000 | 0 | 0.15 s, 5.2 s | 16.1 µs | 44.6% |
| d3a9ffb | 549,000 | 502,000 to 612,000 | 56,000 | 0.61 s, 42 s | 19.7 µs | 36.1% |
| 285e093 | 603,000 | 565,000 to 646,000 | 0 | 0.14 s, 1.1 s | 15.9 µs | 44.9% |
| d3a9ffb | 580,000 | 553,000 to 614,000 | 99,000 | 0.41 s, 45 s | 18.5 µs | 37.6% |
| 285e093 | 599,000 | 574,000 to 635,000 | 0 | 0.21 s, 6.4 s | 15.8 µs | 44.7% |

So 600,000 is carried with the promises kept, but it is the edge: in two runs of three a backlog was growing at the end, and
the longest waits were 22 and 31 s. The nodes used 3.1 cores each, and interrupts and the tunnel, which was not kept off their cores,
another 1.3.

| offered, for 30 s | accepted in each 5 s, thousands | slowest verdict | recovered | load machines late, p99 |
|---|---|---|---|---|
| 905,000 | 623, 663, 657, 648, 696, 710 | 4.5 s | 35.6% | 0.26 s |
| 1,200,000 | 607, 671, 615, 553, 561, 725 | 4.6 s | 25.2% | 1.0 s |

Both passed the audit, with no election. At twice the limit, throughput dips by up to a sixth from that at 905,000.

### Growth

Commit 47df392, on machines of 4 cores, with 11.25M meters and 750 stations a node, the default shards, and two load machines
for every three nodes. Runs last 25 s. The clusters of 3 and 12 ran side by side. Not all of the 24 machines could be had, so some
nodes were on 8-core machines, confined to 4, where the tunnel does not compete and a node gets about 3 cores and not 1.9.
That flatters the rows for 24.

The limit: `--scenario normal --split-feeds --drain 2s`, with `--rate` 58,000 a node, which is 171,000 reports a second.
Each cell has the first run and the second.

| nodes | accepted a second, from 5 s on | a node | elections | load machines late, p99 | audit |
|---|---|---|---|---|---|
| 3 | 476,000; 494,000 | 159,000; 165,000 | 29; 0 | 0.1; 0.4 s | Passed |
| 6 | 923,000; 964,000 | 154,000; 161,000 | 5; 1 | 0.1; 0.2 s | Passed |
| 12 | 1,608,000; 1,714,000 | 134,000; 143,000 | 26; 0 | 1.0; 0.5 s | Passed |
| 24, six on 8 cores | 2,788,000; 2,881,000 | 116,000; 120,000 | 24; 16 | 4.3; 3.0 s | **Both failed**: 28,805 and 109,840 verdicts late, by up to 22 s |
| 24, two on 8 cores, 20 load machines | 2,807,000; 2,906,000 | 117,000; 121,000 | 23; 2 | 1.1; 0.7 s | Passed; **failed**: 110 verdicts late, the worst after 11.3 s |

The last row is 76% of the row for 6, and from 73% to 79% by which runs are paired. With two stronger machines and a failed audit,
that is **about the target of 75%, and not a clean pass**. The nodes' CPU limited every run. The offered load at 3 and 6 was
only 4 to 11% over what they took, so their limits may be a little higher.

In the first two failures, verdicts were late only for the shares whose load machines were over 2 s behind, and the other shares
saw the same shards within 9.3 s, so I blame those machines. That does not explain the third: its one late share was on time
itself. `--split-feeds` adds 0.5 s to a wait, and more when a look is slow. By the nodes' own histograms no copy was held over
10 s in any of the four, but those do not see a slow feed. It is not settled.

Elections under overload are fewer, not gone. Most came in the first run after the import. Twice an overloaded node with
an `fsync` of 0.2 or 0.3 s gave up its shards as having a slow disk.

The storm: `--scenario regional-storm` at 12,500 packets a second a node, with a node killed after 8 s, and both feeds audited live.
Every audit passed, every report was acknowledged, and the load machines were at most 5 ms late at p99.

| nodes | reports a second | recovered | acknowledgement p99, longest | slowest verdict |
|---|---|---|---|---|
| 3 | 111,000 | 54.5% | 277 ms, 0.8 s | 5.5 s |
| 6 | 222,000 | 53.5% | 143 ms, 0.6 s | 5.3 s |
| 12 | 443,000 | 52.9% | 264 ms, 1.0 s | 5.6 s |
| 24, six on 8 cores | 888,000 | 51.8% | 363 ms, 1.1 s | 5.4 s |
| 23 of 4 cores, 259M meters, at bc3e516 | 892,000 | 52.1% | 787 ms, 7.4 s | 6.6 s |

The row for 24 is 300,000 packets a second from 18,000 stations and 270M meters. Those imported in 96 and 102 s. Nodes' memory
peaked at 4.5 to 4.9 GB in these clusters, overloads included, and at 4.0 GB with 27M meters on three.

## A wrong answer that only scale showed

Three verdicts in 95 million named the wrong meter. No reading was wrong. The test for "a copy of this
frame" passed a stranger about once in a million, which is enough for grouping, where the tag judges
afterwards, and not for a verdict, where nothing does. At one meter to an address the comparison is almost
never made with a stranger. Verdicts now have a test of their own, at one in 10^15. It has since passed 360M
acknowledged reports at 24 nodes with none wrong.

## One shared disk is not three

On one machine, three nodes stopped at about 410,000 reports a second with a third of their CPU idle. The
disk was at 515 MB/s; with the data in memory the same nodes carried about 600,000. A report costs each
replica about 420 bytes of writes: log, verdict, reading and checkpoint. The peak is therefore measured on
separate machines.
