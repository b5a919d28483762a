# Idle traffic

## The problem

An idle cluster sent 570 packets a second with 3 nodes, and 81,000 with 48. Each node must reach a verdict on every peer within 400 ms, so one write to each peer in 100 ms is the floor. That is 230 writes a second for a node of 24, which made about 570.

The rest were beacons, which an idle node wrote by themselves, echoes, and heartbeats. There was often a second ping too: the idle pulse is as long as the time between pings, and sent one just after the link's own timer had.

## Changes

A beacon with no news now waits for the next ping, as it already did under load. One with news goes at once. The pulse sends no ping within 25 ms of the last.

These are three runs of each in turn, of 8 s, with 24 nodes and 96 shards on four busy cores. The figures are for one node and one second. The first row is from one set of runs, and the others from a second.

| | before | beacons wait | and no second ping |
|---|---|---|---|
| Writes | 570, 573, 592 | 459, 474, 453 | 427, 456, 442 |
| Packets | 1,088, 1,076, 1,080 | | 799, 816, 812 |
| kB | 109, 108, 109 | | 88, 90, 89 |
| Cores | 0.043, 0.040, 0.042 | | 0.039, 0.043, 0.043 |

In single runs, writes fell from 103 to 81 on 3 nodes, and from 367 to 278 on 12. **So a quarter of the packets are gone, the CPU shows no gain, and the growth is still with the square.**

A failover is no longer. On three nodes with 25 packets a second, which leaves the pulse idle:

| longest wait for a receipt, ms | before | after |
|---|---|---|
| A node is killed | 112, 105, 128 | 109, 101, 160 |
| It is frozen | 525, 533, 610 | 468, 570, 596 |

## Not built

| option | why not |
|---|---|
| Ping less often the peers that share no group with a node. | Any node may have a report for any leader. It chooses a detour, and tells its stations of a lost node, by that verdict. So this lengthens a failover. |
| Watch a few peers, and pass their verdicts on. | The same, and a node would not see its own cut link. |
| Use one connection for both directions. | About half of the packets are TCP's acknowledgements, which could then ride along. It changes the protocol between nodes, and spares no write. |

## A loaded node of 24

It costs [1.41 times one of three](twenty-four-nodes.md), and these changes do nothing for that, since a loaded node already shared those writes. It was not measured again on separate machines.
With 100 packets a second for each node, all on four cores, a report took 615 µs on 24 nodes and 365 on 3. The larger run filled the cores and its load was 0.9 s late, so that ratio proves nothing.
What is left of the cost is one write to each peer in each phase of the pulse. Only relays would remove it, and they add a hop, and a node that can fail, to every report.
