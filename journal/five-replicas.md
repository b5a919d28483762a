# Five replicas

## The problem

In six nodes with three replicas, killing two of different zones for 20 s stopped 6 of 24 shards. Stations had 24,059 refusals, and the slowest verdict took 25.6 s.
With five replicas the same script had no refusal, and the slowest verdict took 5.2 s. [The runs](runs/five-replicas-and-sites.md) have the rest.

## Decisions

| decision | why |
|---|---|
| `Placement.size` is absent for three, and is set only at level 5 | A cluster of three keeps its bytes. The size used to be the length of the placement, which a restore or a regrown metadata group would have shortened in silence |
| All groups have one size | Nobody needs a mix, and `status` then has one number to give |
| The placer limits each zone to the least that the zones' nodes allow | Counting zones alone allows three, one and one. A fixed limit of two could not be met by two zones, or by zones of one, one and five nodes. For three replicas the new rule gives the same placements |
| A group that shrinks keeps its first three nodes, and then prefers those that it had | At 5 to 24 nodes, either change copies at most 6 replicas more than it must, among 48 shards |
| Growth is refused if a node lacks the memory | All nodes would be killed together. A full disk only makes a replica fall behind, so that is left to the operator |
| A restore on too few nodes makes three replicas, and says so | After a disaster machines are scarce, and the cluster can grow again as it runs |
| `status` counts the leader's voters that are current | A group that is growing, or has had a loss accepted, has fewer than its placement |

## The default

Two of five nodes are a minority, and with three replicas their loss stopped shards, against the fourth promise. So `cluster init` gives five replicas from five nodes on. That ends the case up to six nodes. From seven on, three nodes are a minority, and can still stop a shard.

It costs two thirds more memory and disk, about a sixth more CPU, and [the waits below](#what-five-do-worse). Such a cluster cannot shrink below five nodes until it has gone back to three replicas.
Three zones of which only one has several nodes outlive a zone with three replicas, and not with five. The command warns of that, and names `--replicas 3`.

A cluster that exists, grows or is restored keeps its number, since its machines were sized for that. `cluster up` and `sim run` keep three, since all their nodes fail with one machine.

## What assumed three

| place | what was found |
|---|---|
| `Disk.FullFor`, and `status` of full disks and of vouching | They were content with one follower, and now count a majority |
| `View.Exchange` | It could crowd a zone on the way |
| The door to stations, the standby, and turns in an election | See [three sites](three-sites.md) |
| `Group.keepsSnapshot` | It was left. It waits for any absent member, but a member that is let past gets blank children, whose votes count only if all five vote. So to let it past sooner would end no wait |
| Mending, tickets, erasure's clocks, routing and the searcher | They already go by all members or all nodes |
| Gaps | One ends at an entry that three whole replicas hold, so one is left after two bad disks. `TestTwoGapsAtOnceLoseNothing` stages two at once |
| The roster | Its eight places overflow sooner among five. That only voids marks, which do not count there |
| [Deletions](deletions.md) | They rest on a majority of whole replicas, on the whole placement, or on a leader, which has a majority without both bad disks |

## What five do worse

Marks do not count among five. So if three processes restart at once while a fourth node is down, the shard waits for that one or for `vouch`. Three replicas would serve after two restarts beside an absent node.
To let any four elect would end that wait, but in a trial it lost readings when two disks were restored and a third was cut off.

Five hot replicas take two thirds more memory for sessions. [Keepers](keepers.md) would have taken that back.
