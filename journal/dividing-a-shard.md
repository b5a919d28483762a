# Dividing a shard's state

## The problem

A split must give every replica the same two children, in one entry, and a shard of 2.25M sessions (one of 12 at 27M meters) may pause for under a second in all.
A trial that copied the tables twice and removed the foreign rows took 1.6 to 1.9 s. Such a shard has 465 MB, and two of its stores are on disk, where applying an entry never reads.

## The tables

    go test ./internal/core/shard -run '^$' -bench 'Split$' -benchtime 1x -cpu 1,4

times the pause up to the children's leaders. The cells are three runs on a virtual machine whose other cores were busy. A fresh page cost up to 2.5 ms a megabyte there, and that is most of the spread.

| way | pause, ms | more memory at the peak, MB | afterwards |
|---|---|---|---|
| One child takes the tables, the other a flat copy, and both sweep later (`experiments/flatcopy`, one core, the tables alone) | 915 to 1,138 | 449 | Freeing the foreign rows takes 1.7 to 3.2 s more. Half of the rest must then be moved down through the log, before any memory comes back. |
| Rows are dealt out into fresh memory, on one core | 1,059 to 1,673 | 470 | Nothing is left to do. |
| The same on four cores | 337 to 887 | 470 | |
| Rows are dealt out into the table's own chunks, on one core | 527 to 698 | 86 | |
| **The same on four cores** | **267 to 349** | **86** | The children have 465 MB, as the parent had. The whole process then has 2.6 MB without them. |
| That, when every meter has a gap and unheard readings | 396 to 435 | 107 | |

The flat copy looked cheapest, since it does the least work. It is not: the cost is in touching new pages, and not in looking at rows. It would also have needed every look-up to test the range until the sweep was done.

Dealing rows out renumbers them. That is safe because a child begins a new log under a new leader, so no proof names an old row. Rows keep their order, so the tables that stand beside the sessions need no index to follow them, and a meter's listings stay in order.

Building the children beforehand, and patching them in the entry, was not built. It needs the fresh memory of the second row for longer, and a second record of changes. It could save at most the 0.3 s that is left.

The first version used a chunk again only once it had been read to its end, and had one core. It took 329 ms on a quiet machine, which seemed enough. On a loaded node it took 740 ms, and
with three such shards an acknowledgement waited up to 1,439 ms. Now the longest wait was 706 ms, in one run, and without earlier readings:

    reweave sim run --profile lean --scenario regional-storm --payloads water --earlier 0 --meters 6750000 --shards 3 --rate 7500 --cores-per-node 4 --duration 20s --split-at 10s

A replica that is writing a checkpoint or a snapshot of the shard at that moment cannot use its chunks again. It takes the way of the third row, and its split can then pass a second.

## Kept frames

A replica has one bit for a kept frame, and the address is only in the feed.

| option | why it lost or won |
|---|---|
| Read the feed in the entry | The pause would grow with the feed, and replicas with different damage would differ. |
| Keep each frame's address in memory | It costs every replica 4 bytes a frame for ever, for something that happens twice in a shard's life. |
| Give both children all frames, and let their leaders disown the foreign ones | Until they have, the totals count frames twice, expiry must be held back, and a child cannot split again. |
| **The parent's leader puts one bit for each frame in the log first** | The totals are exact at every entry, and a child has no special state. A split takes a second request if any frame waits. |

Both children link the feed's full segments, and each is charged for half of their bytes, as it has half of the room.

## Accounts

A late reading takes back a loss, which the parent may have counted. Letting the child go below zero is simplest, but two children can then take the same loss from one account, and a report that lacks a shard shows 2⁶⁴.
So whatever can still be taken back moves to the children. Rescues and unheard readings move exactly, and so do the losses of which there are notes, the last 2,048. Older losses are halved, account by account.
No sum changes at the split. Afterwards a loss may be taken back from another day or station than without a split, and a child that has run out of losses takes none back.

## What the tests found

The same random traffic goes through a shard that splits at random moments and one that does not, and readings, verdicts, results and totals must be equal. Each replica begins its children by itself, some after checkpoints and snapshots.

- An unverified frame's reason depended on the order of the sessions in the index, which also differs between replicas. It no longer does.
- Four things rightly differ, and the test makes them alike: where a leader's rounds have come to, which frames expire together, whether a shard has any live session under a prefix, and how long an erasure waits for other meters' held copies.
- Of 250 seeds, two still differ. In one the unsplit shard moved a session to another row, and so lost a far search's hint. In the other a held copy was given up in the step in which the unsplit shard's retry explained it.
- Of twelve faults that were planted in the division, random traffic and the first scenarios missed six. Each has a scenario now.

## The peak after an import

With 2M meters and 48 shards, a node's peak had risen from 1,235-1,294 MB at d50e014 to 1,417-1,429. The suspects were new tables. Heap profiles showed only 40 MB more in use, 27 of them for watching random payloads.
The collector's trace showed the rest: a second after an import, all shards cut their tables to size in the same instant, and one collection counted 1,202 MB where the next counted 691. d50e014 does the same, but with 4 threads in place of 7.
Shards now do that at five different moments of the second, and the peak is 1,182 to 1,201 MB. With 27M meters in a storm, and no earlier readings, it was 5,814 MB against d50e014's 5,823, in one run each.
