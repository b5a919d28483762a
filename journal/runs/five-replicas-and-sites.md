# Runs with five replicas, and across sites

All ran on one shared machine. [Layouts](../../docs/layouts.md) has the last figures and their commands.

## Simulations

| simulation | first seeds | runs | failures |
|---|---|---|---|
| The replicas', with two bad disks | 52000000 | 10,000 | None |
| The replicas', as the size changes | 52000000 | 10,000 | None |
| The cluster's `TestFiveReplicas`, about a third of each kind | 51000000, 51001000, 51002000 | 1,807 | Three |

The goal for the cluster's was 10,000, which takes about ten hours of one core. All of these ran before [the change to turns in an election](../three-sites.md), and the first 627 before that to the door.
After it, 106 more runs of the cluster's from seed 51003000 passed, as did 500 of each of the replicas' from 53000000.

- Seeds 51000175 and 51001087 said that the accounts called too many readings lost. The model had not counted the frames of a meter that overtakes its backlog. The first seed passes with that one line mended, and fails without it. The second could no longer be replayed, but had such a meter too.
- In seed 51002121 of `two`, a slow disk of 16 MB filled with its log in a burst, and its node never became ready. The shard served on the others, and the node said that its disk was under the 20 MB that a shard needs. The log had [reserved room that nobody counted](check-of-five.md), which is mended.

## Two of six nodes killed for 20 s

| replicas | shards that took reports | refusals | slowest verdict | late verdicts |
|---|---|---|---|---|
| 3 | 18 of 24 | 24,059 | 25.6 s | 12 |
| 5 | 24 of 24 | 0 | 5.2 s | 0 |

The script's load program no longer compiled, so a copy was adapted in three calls whose signatures had changed. Its faults and its judgement are the same.

## Real processes

`TestAnyTwoOfFive` last waited 2.0 s for two paused nodes, 0.8 s for two killed, 1.4 s for two cut off, and 0.8 and 1.1 s for two wiped and two restored.
Its limit began at 2 s, and is 3 s, since a station whose standby is the second silent node waits out both.

`TestThreeSites -all-sites` last passed all 12 cases, two at a time, and no site's return cost over 1.3 s. The run before had four at a time on cores that woke up to 100 ms late.
Two of its cases failed, both at 80 ms, with 2.06 to 2.13 s for cuts in one direction. [Three sites](../three-sites.md) has the earlier failures.
The kernel had no netem, so a TUN device delayed the packets. A site without power is killed, loses its marks and sends no reset, but keeps its unsynced writes. `TestPowerLoss` drops those.

## Cost

Each cell has the µs of CPU for a report, and the 99th percentile of receipts in ms.

| seed | 3 nodes | 5 nodes, 3 replicas | 5 nodes, 5 replicas |
|---|---|---|---|
| 1 | 78, 121 | 98, 122 | 119, 118 |
| 2 | 79, 116 | 102, 116 | 113, 114 |
| 3 | 77, 131 | 98, 126 | Cut short by a time limit |
| 4, on shared cores | | 105, 162 | 123, 602 |

## The waits and the traffic, summed up

These are the longest waits for a receipt, on three, five and six nodes. Nothing was lost or late. Nodes that are short of CPU can take just over 2 s at 80 ms, and a failover soon after a short cut [up to 1.6 s longer](../../docs/known-issues.md#waits-and-interruptions).

| round trips | no fault | a site loses power | it is cut off | it is cut off one way | one link is cut |
|---|---|---|---|---|---|
| 10 ms | 0.2 s | 0.8 s | 1.0 s | 1.2 s | 0.7 s |
| 30 ms | 0.3 s | 0.9 s | 1.0 s | 1.5 s | 0.8 s |
| 80 ms | 0.4 s | 1.4 s | 1.7 s | 1.7 s | 1.3 s |
| 10, 30 and 80 ms | 0.4 s | 0.7 s | 0.9 s | 1.6 s | 0.8 s |

This traffic was measured at 10,000 packets a second, and scaled up. Leave room above it for a node that catches up.

| nodes | replicas | bytes between sites, for each report | a site's mean at 30,000 packets a second, each way |
|---|---|---|---|
| 3 | 3 | 850 | 200 Mbit/s |
| 6 | 3 | 1,150 | 280 Mbit/s |
| 5 | 5 | 1,400 | 330 Mbit/s |

The costs were measured on nine cores, by this command in turn with `--replicas 3`:

    reweave sim run --profile lean --scenario storm --meters 2000000 --rate 10000 --duration 15s --nodes 5 --replicas 5
