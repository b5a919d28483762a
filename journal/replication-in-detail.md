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
