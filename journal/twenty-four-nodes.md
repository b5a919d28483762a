# Twenty-four nodes against three

## Problem

With equal load on each node, a report cost d50e014 1.22 times as much on 24 separate machines as on 3, and delivery's 99th percentile rose from 117 to 694 ms. The targets were 1.10 times and 250 ms.
The plan was to write one envelope for each phase of the pulse, to stop waiting for the slowest node, to partition the indexes, and to move meters' listings out of memory.

**Delivery now meets its target, and the cost does not.** A report is 30% cheaper on 24 nodes than it was, but 37% cheaper on three, so the ratio rose. Listings stay in memory, and the storm of 270M meters was not played again.

## On separate machines

The nodes were 24 virtual machines of 4 cores, and 8 more played the load. The same machines ran as one cluster of 24, and then as eight clusters of 3 at once, so that both had the same processors and neighbours.
Each node had 500,000 water meters, and 6,250 packets a second of a regional storm from 375 stations. A run lasts 16 s. CPU is the nodes' own, from the fifth second on.
The percentiles are those of each 4 s at each load machine, after the first: their median, and the worst. Every run is listed.

| program | nodes, shards | µs a report | with the machines' own work | delivery p99, ms | receipt p99, ms | recovered |
|---|---|---|---|---|---|---|
| d50e014 | 3, 48 | 62.9 | 96 | 93; 922 | 128; 752 | 92.4% |
| d50e014 | 24, 144 | 80.1, or **1.27 times** | 154 | **298; 595** | 229; 250 | 92.1% |
| 878f5ea, with counters | 3, 12 | 39.7 | 72 | 157; 166 | 121; 138 | 92.4% |
| 878f5ea, with counters | 24, 96 | 56.0, or **1.41 times** | 118 | **185; 213** | 190; 203 | 92.3% |

Those audits were clean, nothing was refused, and the load machines were at most 10 ms late at p99. The first figures, 1.22 times and 694 ms, came from another load, of which no record is left.

An earlier set of machines compared the lists and envelopes, described below, with the code just before them. The load machines then still looked at the feeds twice a second.

| program | nodes, shards | µs a report | delivery p99, ms | writes to peers, a node and second | candidates' requests | recovered |
|---|---|---|---|---|---|---|
| Before | 24, 144 | 77.3 | 350; 634 | 4,187 | 7,081 | 92.3% |
| Lists and envelopes | 24, 144 | 69.9 | 288; 413 | 1,997 | 1,336 | 92.4% |
| Lists and envelopes | 3, 48 | 52.0 | 185; 202 | 293 | 904 | 92.5% |

Two runs of 24 nodes at higher loads prove nothing, since the load machines fell behind.

- At 12,500 packets a second for each node, seven of the eight were 1.3 to 3.3 s late. I did not keep that run's audit.
- At 10,000 they were 6 to 238 ms late, and **three of the eight failed their audits**, with 14,532 verdicts and 1,371 readings late. Nothing was wrong or lost. The one that was least late saw a receipt p99 of 331 ms, and the latest 9.1 s, from the same nodes. So I blame those machines' tunnels. Three nodes took that load at 35.0 µs a report, with clean audits.

A load machine here carries about 55,000 reports a second safely, even with 8 cores.

### What 24 nodes still cost more

These are from profiles of three nodes in each shape, as shares of what a node of a small cluster takes in all.

| work | added |
|---|---|
| Reading and writing the links to peers, and waking threads for that | About 13% |
| Taking in peers' messages, of which 3% is the lists of wanted copies | 6% |
| The groups' turns, which get a shard's reports in 24 small parts and not 3 | 8% |
| The search: more addresses have a meter, and a copy with a clean sibling is no longer spared its first look | 7% |

Most of that is fixed for each pulse, so it should weigh less at a higher load. To reach 1.10 at this one, a node would have to talk to far fewer peers, for instance by way of a few relays. That adds a hop to every report, and was not tried.

## Counting first

A crowded machine cannot time 24 nodes, but it can count their work. A build with counters ran 24 nodes with `--pulse 80ms`, each with 30,000 water meters and 700 packets a second of a regional storm.
Each column adds one change to the one before, and is one run. The figures are for one node and one second.

| | before | lists of wanted copies | and envelopes |
|---|---|---|---|
| Writes to peers | 2,345 | 2,067 | 1,343 |
| `Seek` messages | 622 | 104 | 109 |
| Lists of wanted copies | | 201 | 213 |
| Requests to try candidates | 716 | 119 | 131 |
| Full and deep searches | 41 | 14 | 16 |
| Strays | 37 | 12 | 13 |
| Delivery, 99.9th percentile, ms | 662 | 331 | 310 |
| Recovered, % | 92.6 | 92.5 | 92.6 |

On three nodes, writes fell from 328 to 264.

## The tail was a timer, and not the slowest node

I expected the slowest node to explain the 694 ms. But about one reading in a hundred has no clean copy and a damaged address. On three nodes its sender is in the node's own index, and is found at once.
On 24 it is there one time in eight, and the other nodes were asked only after 400 ms. At that same moment the blind search of the copy fell due, and its candidates went to shards all over the cluster.
Two thirds of such copies have a clean sibling. Three nodes see that in their table of arrivals, and 24 mostly did not. So the timer caused both the tail and most of the added search.

| option | finding |
|---|---|
| Partition the index by fingerprint, and the arrivals by radio channel | Not built. Every *reading* would send several changes of the index over the network, to spare look-ups for one *report* in forty. Nodes would have to agree on their masks, and a death would leave a hole until it was refilled |
| Ask at once, with the old `Seek` | Not built. Each of three replicas would refer the copy, and each referral waits a pulse to cross the network |
| **Send each peer one list a pulse, and have it look only for the shards that it leads** | Kept. The referral stays on its node and is served in the same pulse, so the reading comes when it would on three nodes |

A list is looked up in the arrivals too, so it also serves fleets that history cannot predict. Its first version took 3.4 µs a look-up on the virtual machines, which was 2.3% of a node, nearly all in cache misses. Sixteen copies are now fetched together.
The work still grows with the number of nodes. It would take well over a hundred before a partition could pay.

The old `Seek` remains for copies that are unexplained after 400 ms. It covers a leader whose index is still filling, and nodes of d50e014, which ignore the lists. So recovery cannot fall below what it was.

## Envelopes

A write and its read cost about 80 µs on the virtual machines, with their wake-ups, whatever is in them. Most writes carried one small thing: a ping, an echo, a beacon, a heartbeat, or the answer of one shard.
A message now says how long it can wait, and the pulse's first write to each peer takes along all that is enclosed.

- **A peer's answers wait for its last.** It sends no receipt before it has them all, so that costs no time. They wait no longer than the leaders' next turn, in case a shard is stuck.
- **Nothing waits while the cluster is idle, or for 500 ms after a change of leader.** Failovers therefore run as before. A ping still goes every 100 ms if the pulse stops, and takes the rest along.
- **Echoes still go at once.** They were a fifth of the writes that were left. To delay one, a node would have to say how long it had held it, which d50e014 could not read. So a node with many peers sends fewer probes instead.

Fewer partners for each node would remove up to a quarter more. I did not try that: a dead node's load would fall on six others, and not on twelve.

## The slowest node

On 24 virtual machines, a node had read its stations 12 ms into the pulse on average. Nine tenths of the nodes had done so after 24 ms, and in almost half of the pulses the last had not after 40 ms.

- **The roll call** does without a tenth of the nodes once a quarter of the pulse has passed. To do so at once would be worse on good machines: the last two nodes would always wait for the second turn, for being a millisecond late.
- **The search** was woken with the receipts, which wait for the slowest of all leaders. In a large cluster it now starts as soon as a copy is stored. On three nodes that made receipts 2 to 5 ms later in three pairs, and deliveries no sooner, so they keep the old way.
- **Receipts** still wait for the slowest leader. Sending them in two parts would add a write to most stations in every pulse, and those writes are an eighth of a node's CPU.

## The second turn waits for the search

On separate machines a pulse's entries are committed after 28 ms, and the search then needs 8 more. Many rebuilt frames missed the second turn at 40 ms, and waited for the next pulse.
The turn now waits for the search, for at most a quarter of the pulse, unless some node's reports are waiting for it.

These runs are of a normal day on three machines of 4 cores, with 2M water meters and 30,000 packets a second for 20 s. Two load machines were at most 3 ms late. The percentiles are of the whole run, at the worse of the two.

| machines | program | delivery p99, ms | receipt p99, ms | µs a report |
|---|---|---|---|---|
| First set | d50e014 | 146 | 143 | 47.6 |
| | Before this entry's changes | 178 | 137 | 34.8 |
| | With them, and a pulse of 80 ms | 154; 154 | 142; 137 | 32.5; 31.9 |
| Second set | The same | 156 | 138 | 33.2 |
| | And waking the search before the receipts are sent | 161 | 146 | 34.6 |
| | And a pulse of 72 ms | **145** | **130** | 34.8 |

I expected the earlier search to gain 5 to 10 ms. It gained nothing, and was dropped. The pulse of 72 ms was kept, for up to 5% more CPU. That last combination, 72 ms without the earlier search, was not run on a normal day.
In the regional storm above, with more readings to rebuild, it gave 155 to 164 ms.

## Growing under load

Three nodes of 4 cores with 12 shards grew to 12 nodes and 48, with 4M water meters and 30,000 packets a second of a regional storm. The new nodes had 2 cores. The steps were to add three nodes, split, add six, and split.
They took 70 s. All 11.5M reports were acknowledged with none refused, and the audits were clean. The longest wait for a receipt was 1.5 s, and the slowest verdict took 6.2 s.
A first run added the nodes one at a time, at about 20 s each. It was clean too, but its load ended at 7 nodes and 24 shards.

The run showed 50,000 reconnections, and no station on a new node. The player had pinned its stations to the first three nodes, which asked them to move again and again.
So the new nodes led shards in that run, but took in no reports. The player's stations now learn of new nodes as real ones do. The same growth on one machine then spread 300 stations over all 12, with 400 reconnections.
A real station that is given a fixed list of servers would still be asked to move without end.

## 270M meters

Commit de1c422 ran on 12 machines of 6 cores, with each node confined to 4, and 72 shards. The import took 171 s, the 540M earlier readings 346 s, and the index 120 s more.
Half way through the earlier readings, two nodes that I looked at had peaked at 14.6 GB. The time that I had on those machines ran out before the storm was played, so [ten-times-fernmoor](ten-times-fernmoor.md) still has the last such run.

## Causes that the plan had missed

| cause | share of a node, at 24 | change |
|---|---|---|
| Every 10 s each node asked every node for all its stations, to judge the cluster's health | 3.5%, in bursts of 250 ms that made some node late in most pulses. A roster that was full of disconnected stations made this worse than usual | A cluster judges every 2.5 s for each node, and at least once a minute |
| The load machines looked at the end of each feed twice a second, with a call for each | About 8% | They look every 2 s. This is the test's cost, and not a user's |
| More meters share an address, and a pack's dictionary has more stations | 1 to 3% | None. It follows the fleet, and not the nodes |

## Listings stay in memory

A listing takes 22 bytes with its index, which is 1.5 of the 13.7 GB that each of 12 nodes needs for 270M meters. `experiments/listings` times one command of 2,500 meters, in a shard of 3.75M. Each cell is the range of five calls on a busy machine.

| listings are in | memory, bytes each | ms, if the system has the file cached | ms, if it has not |
|---|---|---|---|
| Memory | 22 | 0.6 to 1.0 | |
| An archive, as tombstones are, which the leader reads before it proposes | Next to none | 27 to 166 | 72 to 217 |
| A mapped file | 5 | 0.2 | 308 to 446, inside `Apply` on every replica |

The mapped file would be a few lines, but a slow disk would then stop a shard for longer than an election takes. The archive keeps the disk out of `Apply`, but makes each command of an import 30 to 200 times slower in its home shard.
It also only grows, while listings change, and must leave the disk when a meter is erased. So it would need versions, deletion and forced merges, and a second copy of the archive's part in snapshots, backups, splits and mending.
That is much new code under the rules that order a meter's keys, for a ninth of the memory of a fleet that already fits. I did not build it. The traces are three times as large, and cannot move, since every reading rewrites one.
