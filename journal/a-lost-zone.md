# A lost zone

## The problem

With 24 nodes and 384 shards, a zone that was away for 110 s caused 770 moves, and half of all replicas ended on other nodes than at first.

The code showed something worse. Nodes were marked one at a time, and placement keeps a replica in its zone while that has an active node. So:

- As a zone went, its replicas were passed among its own silent nodes, until the last had them all. If the other zones lacked the memory, it stayed so.
- **The first node to return was given a replica of every shard,** with no check of its memory. In a zone of eight, that is eight times its share.

`TestAZoneThatStaysAwayIsRebuiltAndReturnsOnlyWhereItFits` staged the second: a node with room for three shards got four. On real processes, the first of four nodes got all 49 groups.

## Options

| option | finding |
|---|---|
| Never rebuild a whole zone. | Not built. A rebuild cannot make three zones, but it does let every shard outlive one more node. A zone that has burnt down would leave two copies until an operator acts. |
| Store each replica's home, and go back to it. | Not built. It keeps the old mix, but copies as much, since the log is kept for a silent node for only 90 s. It also changes the topology's format. |
| Mark a zone's nodes in one entry. | Not built. It needs a new level, and the marks already follow each other within 100 ms. |
| **Have the leader of the metadata group judge a zone's nodes together.** | Chosen. No format or replicated rule changes, so it works beside release 0.5, whenever a newer node leads. |

Package `core/absence` has the rules:

1. A whole zone gets ten times as long as a node, which is the 10 minutes for which its nodes keep their votes. Several machines that fall silent together have most likely lost power or a link, and not their disks.
2. It gets no longer if another node is away, if some group has its majority in one zone, or if a rebuild would let the cluster outlive another zone. The first two also keep `accept-loss` from waiting for it.
3. Memory is checked for the whole zone's replicas, before the first is moved.
4. When a lost zone's first node returns, the others get 60 s. After that, a part of a zone that was given up is taken back only if it has the memory.

**The cost** is nine more minutes in which a further node's failure stops some shards. Nothing acknowledged is lost by that failure, since both survivors hold every new write.
If each of 16 nodes fails four times a year, and independently, that is about one in a thousand outages of a zone.

## What failed

- The first version gave the 60 s only to a zone that had been marked dead. In the simulation, the first node of a zone that was being waited for came back, the zone no longer counted as lost, and its second node was given up a moment before it started. Every node now remembers when each zone was last wholly away.
- A returning node drops its old replicas, and then cannot tell how many fit. I took it to be like the roomiest node. Two seeds in six then overfilled it, most likely because its return had woken an empty replica on a former member, which raised that one's estimate. It is now taken to be like the smallest. So a larger machine can be kept waiting until its zone's other nodes are started or removed, and an alert says so.

## Runs

Twelve real nodes in three zones had 48 shards, no load, and `--dead-after 3s`. One zone was killed, and its nodes were started about a second apart. Each cell is one run.

| | away for 15 s: before | after | for 40 s: before | after |
|---|---|---|---|---|
| Nodes marked dead or active | 8 | 0 | 8 | 8 |
| Replicas dropped after a move | 133 | 0 | 130 | 110 |
| Most groups placed on the first node to return | 49 | 13 | 49 | 13 |
| Of 147 replicas, those that ended elsewhere | 71 | 0 | 71 | 71 |

The three scenarios in the simulation's `zones_test.go` fail without the change.

## A new zone

One node that was added in a new zone got every shard too, and so did the first replacement in a zone that had been rebuilt elsewhere.

| option | finding |
|---|---|
| Refuse the addition | Nodes are added one at a time, so no such zone could ever be begun |
| Take every newcomer to be like the smallest node | One large machine could never be a zone |
| **Let it join as dead, and judge it as a returning zone** | Chosen |

Beacons now carry each machine's memory, by which the others' estimates are scaled, so a larger machine is no longer kept waiting. The metadata group's log holds whole topologies, so no replay changes.

## Left open

A zone that stays away for over 10 minutes is still rebuilt, moved again, and mixed anew. An operator who drains or removes all but one of a zone's nodes still gives that node every shard, whatever its memory.
