# Replication in detail

These are the rules behind [the manual's summaries](../docs/replication.md). An operator does not need them, and whoever changes the protocol does.

## Histories

Each accepted loss and each restore begins a *history*, with a random name. The topology lists the histories, and the nodes that survived into each. Two histories never mix:

1. Nodes connect only if they name the same history.
2. A node takes its data into a later history only if it survived every step to it. One that was given up exits.
3. Every survivor stores a history before any group restarts in it.
4. Every offset belongs to one history.

## Losing a peer

Each node reaches one verdict on each peer, on which its elections, its routing and its stations all act.

| the peer | is lost |
|---|---|
| refuses connections | at once |
| falls silent | after 400 ms |
| says that it does not hear this node | after a round trip and 100 ms more, or 400 ms at most |
| has lately been late | after 2.5 times its longest silence of the last 5 to 10 s, and 2 s at most |

A group elects a new leader only when both followers have lost the old one, so one bad link causes no election. Nobody counts its own pauses against another. The nodes agree beforehand on each group's *heir*, which asks for votes first. The failed node's stations move to their [standby links](../docs/station.md#when-a-node-fails). [Layouts](../docs/layouts.md#what-each-layout-outlives) has the times.

## Gaps

A gap ends at an entry that two whole replicas hold, so every write is still on two disks. Suppose that C skips as B is lost, and commits 500 entries with A.

| what happens next | result |
|---|---|
| A is lost too, and B returns | C passes the 500 entries to B, which leads. Nothing is lost |
| C is lost, and B returns | The group commits once B has fetched them |
| A and B are gone, and you accept the loss | C goes on from where it was before its gap |

No replica makes a checkpoint past an entry until a majority without gaps holds it. A node raises an alert after a minute of that, and if the gap is never filled, its log fills the disk. Nobody skips under a leader with damaged feeds, or in a sealed shard whose children have had no leader.

## Splitting a group

When you [split a shard](../docs/splitting.md), the nodes take these steps. Each is safe to repeat.

1. The metadata group gives the shard two *pending* children, on the shard's own nodes.
2. Once all its replicas are ready, the shard's leader commits one entry.
3. Each replica that applies it seals the shard, and starts both children.
4. The children elect leaders, and get the reports that were waiting for the parent.
5. The metadata group records the split. Only then may the children move.

A frame's counter is closed in one log only, no reading is copied, and the guarantee holds throughout.

| what interrupts a split | what happens |
|---|---|
| A node fails before the entry commits. | The shard serves as before. The split goes on when the node is back or replaced. |
| One node fails after that. | The other two elect the children's leaders. The parent passes its mark on to them. |
| A node restarts, or misses the entry. | It applies the entry again, or gets snapshots. Until both children have had a leader, the parent keeps its entries. If those take over 64 MB, the node keeps its whole log. |
| A node needs the parent's snapshot, and another is lost. | **The children may wait** for the lost node, in a cluster that was restored or has accepted a loss, or if the node had skipped. You can [vouch](../docs/replication.md#vouching). |
| You accept a loss, and the survivor never saw the entry. | The shard is split again, so its meters are kept. |

## Dividing a shard

Every replica divides the state itself, while it applies the entry that seals the shard, and all get the same two children, byte for byte. Each part does that in its own `split.go`.

| part | where it goes |
|---|---|
| Sessions, with their counters, last readings and expected readings | Each goes to the child that has its address. A child numbers its rows afresh, so it takes no more memory than a shard that was filled with those meters. |
| Listings | Each goes to the child that has its EUI. |
| Held copies | Each goes by the address that it shows, and keeps its deadline. |
| Kept frames | Both children inherit the feed. Each frame waits in just one of them, for the rest of its 72 hours. |
| Tombstones | Those in memory go by address. Both children inherit the archive, and drop each other's tombstones as they merge its files. |
| Cold sessions | They go as tombstones do, but each child drops the other's within a day. |
| Consumers | Each is registered in both children, with its holder, at the start of their feeds. Its place in the parent's feed stays there. |
| Erasures | All three shards remember them. A later erasure goes to the sealed shard too, for the sake of its feeds. |
| Totals and accounts | They stay with the parent, except for what a late copy could still take back: recent rescues, losses and unheard readings. Those move to the children, as does the count of the kept frames that wait. A cluster's figures are the sums over all shards, sealed or live, and a split changes none. |
| The [risk budget](../docs/risk.md) | Each child gets half of what has been saved, and the buckets for `plain` are topped up. |

The state does not know the kept frames' addresses, which lie only on disk. So if any frames wait, the first request to split only has the leader read their feed, and put each frame's side in the log. The shard works on meanwhile, and the next request seals it.

A child inherits files by hard links, so the pause does not depend on their size. On a file system without links they are copied, and the pause is then longer.

## A bad network

| what a node finds | what it does |
|---|---|
| Its link to a leader has been silent for 350 ms. | It sends that leader's reports through a third node. Commands take no such detour: after 3 s it refuses those for that leader at once, and the client asks another node. Neither end of the link gives tickets for calls on meters, or says that it is ready, meanwhile. For a consumer's ticket, it gets the other end's clock from a third node. |
| It does not hear a node that one of its peers hears. | It sends its strays for that node through that peer, so copies in different shards still meet. The calls of its second passes go the same way. |
| Several links are cut, so that no node hears all the others. | After 2 s, it sends reports through a node that hears the ones which it does not. After `--dead-after`, one end of a link is marked dead, so that commands reach every leader again. |
| A round trip to a leader takes over 1 s, as on a link that is too thin. | It sends that leader's reports through a third node, and leaves the consumers of that leader's shards to the other replicas. |
| Its round trip to a leader grows nearly as fast as time passes, for 3 s, while those to a majority stay short. | It asks for votes, and the group elects another leader if a majority finds the same. |
| It does not hear a peer that most of the others hear, and one of those hears every node. | It leaves that peer its replicas and its share of the leaders, and raises an alert after `--dead-after`. |
| A peer is [lost](../docs/replication.md#when-a-node-fails). | If a second node has lost that peer too, they elect new leaders for its groups, and tell the stations. |
| It reaches no peer, or only a minority of the nodes and not every shard. | It asks its stations to move to another node, and refuses their reports 0.6 s later. If that minority still serves a shard after 2 s, it takes them again. If it reaches no peer, then every 3 s it asks the servers in its credential whether the cluster has new nodes. |
| Its round trips take over 100 ms, and far longer than its peers'. | It [gives up its shards and its stations](../docs/replication.md#when-a-node-is-slow) until they are good again. |

## Slow disks, as built

A node with a slow disk writes its log before anything else, and puts off its feeds and checkpoints until a replay would take 4 s. If its log still reaches 600 MB, it takes no more entries until it has shortened it, or a group needs it.

If another node fails as well, every commit waits for the slow disk. Verdicts can then take over 10 s on disks slower than these:

| slow disks | one sync takes | slowest verdict |
|---|---|---|
| one | 0.5 s | 6.9 s |
| one | 1 s | 9.1 s |
| all three | 0.5 s | 8.3 s |

Each row is 900 simulated runs of `go test ./internal/replica/simulation -run TestSlowDisksBesideAnOutage -seeds 9000 -first 8100000 -v`, without the time to read the disk at a start.

## Changing voters

A group changes by one voter at a time, and no zone gets more of its voters meanwhile than before or afterwards. A node deletes a replica that has moved only when all the new members vote, have caught up, and know of no damage.
