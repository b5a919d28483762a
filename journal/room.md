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
