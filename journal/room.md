# A full node beside peers with room

## The problem

On [24 machines](270m-meters.md), receipts passed 1 s and reports were refused in the last 35 s of the storm. The first suspect was node 12, which had been held to two cores and was taking its leaders back just then. The samples clear it.

| from 260 to 300 s, in cores | the node's own | idle | withheld by the host | leaders | it gave up |
|---|---|---|---|---|---|
| Node 12, on two cores | 0.9 | About 0.5 of its two | 0.2 | 1, and then 2 | |
| **Node 4** | 2.2 | **0.3** | 1.1 to 1.6 | 4 | **Nothing** |
| The middle node | 1.5 | 1.45 | 0.2 | 4 | |

Node 4's host was busy, and it was also sending a snapshot of one of node 12's replicas. Half of its stations left it by themselves at 270 s, when the refusals began. But its [speed](measuring-speed.md) was about 0.85 of its peers', and a wait counted only under 0.8.
Its work also cost it half as much again as theirs did, which no measure of supply can see. On 16 machines the same happened to two nodes for the whole storm, while four others were 20 to 30% idle.

Node 12's 12 s were no delay. It used 1.75 of its 2 cores and kept up, with receipts' p99 at 0.28 to 0.33 s. It gave up its leaders in the first 5 s in which p99 rose, to 0.64 s.
The worst load machine's 5.9 s came before either fault, while the others had 0.4 s, so that was its own lateness.

## The change

A node now tells its *room* too: the speed that it has left unused in about the last 2 s. It is *cramped* while it is full, and would have to give up a fifth of its work to have the room that most peers have.
That sees every cause at once. Nodes that share their processors have the same room, so `TestOverload` moves nothing. The 2 s outlast the queue that one node is left with when an even overload ends.

| a wait for a core counts | from | each step takes | it gives up |
|---|---|---|---|
| Under 80% of the peers' speed | 200 ms | 0.25 s at 40%, 1 s at 60%, 4 s at 70% | At once what its speed cannot carry |
| While the node is cramped | 100 ms | 2 s | Its stations and searches, and then a quarter of its leaders at a time. From a wait of 750 ms, all that its room calls for |

It takes a step back after 5 s with a wait like its peers', if it has about their room and the speed for that step, or is half idle. A step that makes it late again doubles that time, up to 160 s.
A peer that has given up work offers no room, so one busy shard cannot drive out each node in turn.

To test it on real nodes, one of three ran a build without optimisation: the case `dearer-node` of `benchmarks/run.sh cliffs`. Each row is one run at 60% of the capacity.

| rule | recovered, % | given up | receipts' p99 from 10 s on |
|---|---|---|---|
| Speed alone | 67.0 | 474,641 | 23 s |
| Room too | 98.6 | 0 | 1.27 s |
| A tenth is enough beside peers that wait under 50 ms (on another machine, which was slower) | 98.8 | 0 | 0.78 s |

In the second row the node stayed full with its last leader, beside peers that used 0.8 of their cores. Batches grow with the load, so those peers had far more than a fifth to give.

## Stations even out small differences

On 16 machines the nodes' idle time ran from 0.1 to 1.3 cores, round a mean of 0.6. Giving up all stations and searches frees about 0.8 of a core, which would only have filled the next nodes. Stations move singly, with no gap in their reports, and are about a fifth of a node's work.
So a full node that is a tenth busier than the mean of the others moves that part of its stations in each second, whether or not it is late. It then says so until it is no longer full, and its peers leave it out when they even out their numbers.

At first the peers left out any node that was as full as themselves. But on a shared machine all are, and one that had restarted would have got no stations.

| one run each, with a third of the nodes 18% slower | without: the middle and the worst 2 s, p99 in ms | with |
|---|---|---|
| Three nodes of one core, 162,000 reports a second | 350 and 700, and one gave up its stations and searches | 340 and 580 |
| Six of half a core, 150,000 reports a second | 670 and 1,020 | 450 and 1,310, with 687 refusals |

**Those runs are too noisy to show a gain.** It rests on a model of the 16 machines in the package's tests, where no node needs over 94% of its cores after 15 s, and the moving ends. Leaders still go by count, and not to the nodes with the most room.

## Replicas

On the 24 machines, node 3 had about 0.7 of its peers' speed for two minutes of the import. It lost half of its replicas for leading only half of its share, and half again a minute later, though it waited only 8 ms by then: its speed was still held against a whole share.
A quarter was due back after ten quiet minutes, and every change of the topology began those afresh. Node 12's replicas moved in the storm though it followed them well, and one of those copies is what node 4 was sending.

Replicas now leave only a node that has led nothing for `--dead-after`. It keeps what its speed can carry, and loses a quarter at least. Its leaders are then judged by its speed over its share.
It gets a quarter back for each five `--dead-after` without trouble, as far as its speed allows. That wait doubles with each relapse, up to 21 hours, which bounds the copying for a node whose speed hides the cause.

## A starved leader's groups

`TestFollowersTakeOverFromAStarvedLeader` failed 4 of 200 seeds. The earlier guess was that a silent node is never found late. That costs about half a second in some seeds, and is as it was. The logs showed two other causes.

| change | seeds that fail |
|---|---|
| None | 4 of 200 |
| The follower that missed the leader first won all its groups, since the other answered its early pre-votes. The heir now campaigns first, if their logs are alike | 1 of 400, and 3 of 400 at a later commit |
| A leader whose commits take 150 ms waited up to 6.2 s to pass a group on. That is meant for slow disks and links, so it no longer holds on a node whose own waits are short | None of 600 |

## The targets

These are single runs of `benchmarks/run.sh cliffs`. Those of three nodes were on a busy machine, before this change. The others were on an idle virtual machine of 32 cores, before stations went by room. No report was given up, and every audit was clean.

| at 60% of the capacity | the node | recovered, % | p99 from 10 s after the fault, ms | at any time |
|---|---|---|---|---|
| 3 nodes, 136,000 reports a second | is killed | 98.52 | 755 | 755 |
| | has 50% | 98.51 | 454 | 1,254 |
| | has 25% | 98.54 | 767 | 1,324 |
| | has 10% | 98.59 | 764 | 5,119 |
| 12 nodes, 263,000 reports a second | is killed | 98.66 | 228 | 391 |
| | has 50% | 98.67 | 281 | 1,030 |
| | has 25% | 98.66 | 307 | 1,267 |
| | has 10% | 98.68 | 214 | 1,139 |

The twelve's capacity of 438,000 was partly the player's, since they used only 0.7 to 0.9 of their cores at it. So their load was somewhat under 60%. The earlier 1.7 s had been of twelve nodes and their load on six cores.

- **One of six at half speed** took 288,000 reports a second, between runs of 282,000 and 319,000: 96%. The limit is 92%, so that is good to a few points at best. A run beside another benchmark gave 258,000 between 193,000 and 289,000.
- **The stuck backlog** had cleared 4 s after the load, and 0.6% were stored again.
- **After a restart of all nodes under 18,000 stations,** every shard delivered 1.4 s after the last start, and all stations were connected after 1.8 s.
- **Five flooding meters** [still do harm](after-an-overload.md#five-meters-at-60-of-the-capacity).

`TestSlowNode` had p99s of 0.42 and 0.45 s at 133,000 reports a second, and of 1.18 and 0.61 s at 158,000 with the final code, against its limit of 2 s. A run between those refused nearly everything at 40%, with idle cores, in the minutes when the machine's disk was full.
`TestOverload` kept 77% and 91% of its best rate, against a limit of 70%, and moved no leader.

## On 24 machines again

Three or four hosts at a time withheld half of their cores. Nine nodes gave up work for their CPU in the storm. No report was given up, but receipts still had spikes of 2 s, and the audit was not clean.

- **One shard's verdicts came up to 21 s late.** Its replicas were on a sound node, on the empty one that was being rebuilt, and on its leader, whose host withheld 2.4 cores. That node found itself unfit, and refused readers at once, but handed over only 15 s later. The verdicts came a second after that.
  [The causes](#a-starved-leader-beside-an-empty-voter) are mended.
- **Replicas flapped.** A quarter then came back after one `--dead-after`, which met the host's next busy spell. Shares changed 21 times in 17 minutes, and that shard had moved to two of the worst machines just before the storm. So the wait is now five times that, which has not been run on such machines.

## A starved leader beside an empty voter

The first guess was that the late handover had held the verdicts up. The log of reads shows otherwise: one reader had the verdicts by 22:41:18.7 that another got at 22:41:34.8, and the shard went on committing.
But the sound follower ended each stream within 2.4 s as unavailable, while the starved leader refused readers and the third voter was empty.

| cause | change | test |
|---|---|---|
| A follower gave up a starved leader whenever most voters were quick. It counted the empty one, whose vote cannot elect. So it lost its leader at each tick, followed it again with each message, and was seldom current. | It gives a leader up only if the quick voters could win an election. | `TestFollowerKeepsAStarvedLeaderThatItCannotReplace` |
| The leader's starved writes lagged, and every election needed its disk. So it put off the handover for 200 ticks, and a starved process misses ticks. | A starved leader does not forbear. | `TestStarvedLeaderHandsOverBesideAnEmptyVoter` |

Each test fails without its change. Both changes decide only when an election is tried, and never who can win it. The logs do not record forbearing, so the second cause rests on the simulation and on the 15 s. Neither has been run on such machines again.

That run also logged nine times that a record could not be read back, since it had been released. A group learns of a release only at its next tick, and its leader may look for a lagging member's entries in between.
They are applied, so they count as compacted, and the member gets the snapshot that it would have got a tick later.

## Two policies, again

Six nodes of half a core took 83,000 reports a second for 150 s, while up to two ran at 40 or 60% for about a minute each. That is `go run ./experiments/pace -rate 28000 -duration 150s`, with two seeds, and the four runs side by side. None gave up a report.

| policy | recovered, % | refusals | seconds with p99 over 1 s | changes of leader |
|---|---|---|---|---|
| Steps | 98.58, 98.63 | 10,741, 16,119 | 26, 16 | 51, 43 |
| All or nothing | 98.57, 98.60 | 17,018, 12,883 | 28, 24 | 58, 56 |

Steps are a little better in both seeds, but for the refusals of one, and were kept.
