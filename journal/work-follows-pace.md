# Work follows each machine's pace

[A measure of speed](measuring-speed.md) has since replaced the rules here for a slow processor.

## The problem

A dead node cost the cluster nothing, and a slow one wrecked it. With one of three nodes at half its core and the load at 60% of capacity, recovery within 10 s fell from 98% to 79%, and receipts took 37 s at p99. The node kept all its leaders, and `status` said `healthy`.

`core/fitness` had one verdict for a slow disk and one for a slow network, with about fifteen constants between them. Both excused a node that was short of CPU, since "its work would only overload its peers". That is true when all are busy, and false when one is slow. Leaders were shared out by count.

Unless it says otherwise, each figure below is of one run on a shared machine, whose speed drifted by a factor of two and more within minutes. Nodes were held by cgroups, and took a regional storm of `full` water readings from 450 stations.

## What shows a slow node

We logged every candidate ten times a second, on three nodes of one core at 70,000 reports a second. These are typical values, in ms.

| the node | a timer's lateness | a turn's wait for a worker | its leaders' oldest request | a sync | a round trip |
|---|---|---|---|---|---|
| Sound | 0 | 0 to 5 | 20 | 2 | 2 |
| At 70% of its core, which is just enough | 0 | 4 to 120 | 20 to 110 | 4 | 7 |
| At 50% | 0 to 70 | 90 to 270 | 100 to 760 | 20 | 15 to 60 |
| At 10% | 500 to 1,000 | 100 to 800 | 900 to 2,800 | 150 | 600 to 2,900 |
| Sound, in an even overload | 0 to 15 | 10 to 190 | 30 to 920 | 5 | 40 |

- The time that work waits is near zero until the cores are full, and then leaps. So it shows trouble at once, and says little of how much room is left.
- CPU time shows nothing: a node at 60% of its capacity uses 70 to 80% of its core, since batches grow with the load, and a node cannot see a quota or a busy host in it.
- A starved node's syncs and round trips are long too. That is why `status` blamed its disk and its network.

So there is one measure, the *wait*, with a part for each cause, and one rule: a node is late if its wait is over 200 ms, and four times that of most peers. Counting two syncs and two round trips in it gives nearly the old limits for disks (100 ms, and 1 s beside busy peers) and for links (100 ms where it was 80, and about 1 s if all are far). It leaves out the time that a leader waits for its followers, which is not its own node's fault, and it needs no leader, so it also shows when a node could take work back.

## What failed on the way

| the first design | what happened | what replaced it |
|---|---|---|
| Each node judges only itself. | At 10% it looked once in two seconds, and its beacons took as long again. Its leaders left after 14 to 18 s, and recovery was 89.7%. | Peers find it late, and two of them overrule it. |
| Peers go by their round trips to it. | Those stay at 100 to 200 ms for the first two seconds. Leaders left after 4.7 s, and 23 verdicts came late, probably through readers that stayed on that node. | They go by the gaps between its beacons too, and a starved node serves no reader, even as a leader. Leaders left after 2.4 s, with a clean audit. |
| The starved leader hands over. | Each step takes a turn, and it ended 2 to 8 s after its own verdict. | Its followers elect another, as they already did behind a choked link. |
| Any follower may take over. | The one that noticed first took all four shards, and passed half on 4 s later. | The one that should lead asks first. |
| A wait of four times the peers' is enough. | **In an even overload the whole queue gathers at whichever node is a little slower.** It gave up everything, and throughput fell from about 110,000 to 57,000 a second. | Work moves only to peers that wait under 50 ms. |
| Then nothing moves beside busy peers. | Near capacity, a node at half speed kept its leaders, and 75% were recovered. | A bare timer tells the two cases apart: 130 ms late against the peers' 12 on the slow processor, and under 70 against 10 where the queue had only gathered. Recovery was 85%, in what was still an overload. |
| A good look cancels a late one, and ends the trouble. | A full node's wait is a sawtooth. At 50% it took 12 s to give up its leaders. | A look makes up only for as much as it is under the limit. |
| Peers' news counts once the nearer ones' round trip has passed. | Over full, thin links in the simulation, all three nodes stepped aside for one another, and a verdict took 62 s. | Each peer's news counts by its own round trip. The slowest verdicts of 12 seeds average 13.7 s, against 11.9 s before this work. |
| A starved node stays in the search. | It came and went, and 49 second passes were owed after 90 s. | The search counts it as down once it leads nothing. |

We had guessed that leading is most of a node's work. On three nodes, following takes over half: a node that led nothing and had no stations still used 0.42 of the 0.72 cores. So at 25% it cannot keep up at all, and lags for as long as the load lasts. That costs the others nothing, as a run of 100 s at 10% showed: receipts stayed under 0.9 s at p99, and memory was level. But on more than three nodes only moving replicas makes use of such a machine.

A group makes no checkpoint while it sends a snapshot, and only each write of one had a time limit. So a slow receiver could make its leader's log fill the disk. The sender now gives up once the log has half of the room.

The fault test then found verdicts that were seen 12 s late at 10%, in three runs of four. The leaders had moved in time. But the client chose afresh whenever a stream ended, and so went straight back to the starved node, which took seconds to refuse it. It now tries that node last, and returns to it at doubling intervals. A node whose own look is a second overdue also serves no reader, without waiting for its verdict. In the next four runs, the slowest verdict took 6.2 to 8.0 s.

## Results

One node was slowed or killed after 6 s. Three nodes had a core each, and took 70,000 reports a second of about 118,000. Twelve had a third of a core each, and took 65,000. Their capacity was 170,000 in one trial and under 105,000 minutes later, and a single core played their load. No report was given up, and every audit was clean.

| nodes | the node | recovered, % | receipts' p99 in the worst 2 s, from 10 s after the fault | the same at any time |
|---|---|---|---|---|
| 3 | is killed | 98.40 | 0.26 s | 0.26 s |
| | has 50% | 98.33 | 0.61 s | 1.2 s |
| | has 25% | 98.30 | 0.25 s | 2.5 s |
| | has 10% | 98.34 | 0.29 s | 3.0 s |
| 12 | is killed | 98.43 | 1.2 s | 1.2 s |
| | has 50% | 98.47 | 1.3 s | 1.3 s |
| | has 25% | 98.41 | 2.4 s | 4.5 s |
| | has 10% | 98.45 | 1.2 s | 3.0 s |

The twelve nodes' p99 was 1.2 to 1.4 s before any fault, so those rows cannot show whether it would be under 1 s. With 105,000 offered, the player and the nodes were both behind before the fault, and 97.3% and 91.3% were recovered at 50% and 25%.

`TestSlowNode` ran later, with the credit of each shard and a cheaper report, at 94,000 reports a second. At 40% and at 10%, p99 was 0.52 and 0.54 s from 10 s on, and 98.6% were recovered.

**One of six at half speed missed its aim of 85%.** Six nodes of half a core took 134,000 of 150,000 reports a second, and with one at a quarter of a core 108,000, which is 80%. An earlier pair gave 78%, and 69% while that node still kept its leaders. The slow node leads nothing, and the limit is then about 90%. The other five lead four or five shards each, and are deeper in overload than the six were, where a report costs more. We did not measure how the rest divides between those two causes.

## Two policies

Both use the same measure. *Steps* gives up half of the leaders at a time, and takes them back by quarters. *All or nothing* evicts every leader, as TiKV does for a slow store, and returns them together. It is `experiments/pace/all-or-nothing.patch`.

In the simulation, one of three processors runs at 40 to 70% of the others, and another is drawn each minute. The figures are means of six runs of three minutes, from `go test ./internal/lab/simulation -run NONE -bench ChangingSpeeds -benchtime 6x`.

| policy | at about 55% of capacity: seconds with an answer over 750 ms | changes of leader | at about 80%: such seconds | changes of leader |
|---|---|---|---|---|
| Nothing moves | 50 | 1 | 125 | 8 |
| All or nothing | 20 | 15 | 93 | 49 |
| Steps | 20 | 11 | 89 | 23 |

On six real nodes of half a core at 65,000 reports a second, up to two ran at 40 or 60% for about a minute each. That is `go run ./experiments/pace -rate 22000 -duration 150s`.

| policy | recovered, % | given up | seconds with p99 over 1 s | changes of leader |
|---|---|---|---|---|
| All or nothing | 98.52 | 0 | 42 | 33 |
| Steps | 98.46 | 0 | 44 | 51 |

We had expected steps to win clearly. They do not: while the others have room for everything, eviction is as good, and may move less. Steps move half as much once the others have no such room, since an evicted node is then called back again and again. They also leave a slower machine in use, and tell how many replicas it should hold. So they were kept, and all or nothing remains the rule for disks, for links, and beside nodes of 0.7.

## What is left

- With no limit on the slow nodes (`-slow 6`), four or five of the six were slow at once, and the cluster was under its load. Steps recovered 85%, and a tenth of the reports were given up. Most peers are then no yardstick, so little moves.
- Work that a node takes back is a trial, and one that fails costs a second or two of late receipts, every 160 s at the least often.
- A node at 10% costs a fifth or more of the reports 3 to 5 s, until its leaders have left. A dead one costs them under a second.

## The peers' burst hid a slow node

On other cores, `TestSlowNode` failed two of four runs at 40%, with p99s of 8.4 and 2.5 s from 10 s after the fault. The node had kept some leaders for up to 10 s.
A log of every look showed why. Each step gives the peers a burst of work, as stations reconnect and resend, and their wait rises to between 50 and 190 ms for over a second. Each such look counted as a good one, since work moves only to peers with room, and so undid the progress towards the next step.

After the first step of a trouble, such a look now counts for nothing either way. A step still needs a look at which the peers have room, and the first step is judged as before, so an even overload moves no more than it did.
A node whose mean wait has reached `timing.Queue` at its second step gives up all its leaders, since its shards are refusing reports by then. The last leader then left 1.2 to 3.8 s after the first step, in three runs, where it had taken 1.6 and 6.6 s. Both runs of the test since have passed, with p99s of 0.32 to 0.54 s.

The test also failed once at 10%, on a busy machine at 112,000 reports a second, and that is not mended. The leaders had left in time, but two nodes had only a fifth of the load to spare, and the backlog of those seconds took until 12 s after the fault.
