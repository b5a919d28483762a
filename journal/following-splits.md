# Following splits

A split seals a shard and begins two children with empty feeds. This entry is about everything outside the nodes' own protocol: readers, forwarders, operators' tools and backups.

## The problem

The client of the last release counted the shards once, and retried an ended stream for ever. After a split it would have waited at the parent's end, with no error, while the children's readings piled up.
Some forty other places took the length of the topology's list for the number of shards.

## How a reader learns of the children

| option | verdict |
|---|---|
| The node splices the children into the parent's stream. | A child may move to other nodes, and a stream fails as a whole. Cursors would still have to name the children. |
| The client watches the topology. | The topology says that a shard is sealed, but not that this reader has had its last record. It also lags the split, and stands still while the metadata group has no leader. |
| The parent's last batch names the children. | Chosen. It is in the stream, so it is ordered with the records, and any replica can say it. Kinesis does the same. |

One `walk` in the client does this for readers, verdict readers and subscriptions, so no tool has code for it. `tail` and `meters correct` each counted shards to know when they were done. That is now the client's `ToEnd`.

I first meant to decide from the topology whether a child begins at offset 0 or as `Start` says. But a client may have held its topology for days, and `Newest` would then read whole children. So every batch of a sealed shard says `sealed`.
A reader whose first batch has that flag has no place in time yet, and begins the children afresh. With `Newest`, such a parent's cursor, if it were stored alone, would stand for all of its children.
So I first kept it from the handler. But a registered consumer would then never confirm the parent, and its readings would stay for good. It is now shown after its children's first batches.

A replay does not say `sealed`. The first version of `ToEnd` therefore stopped a subscription at a parent whose last records had come by replay. The fake node that loses every seventh batch found that.

`Share` goes by the oldest ancestor. Sharing by the live shards would allow more processes, but a child could then be read by one process while another still had its parent. The price is that there are at most as many shares as first shards.

A subscription takes the children once the handler has been given the parent's last batch, and does not wait for its confirmation. A handler that confirms one batch behind would otherwise stop for good.

## The last release's client

It gives up on `FAILED_PRECONDITION`, so that is what a request without `follows_splits` gets. The study refused it at the parent's end and on any child. I refuse it on every shard, from the moment that the topology has a split.
That is one rule, and it stops a client before it has claimed anything. It also closes the gap between the command's check and the split.

Each node lists the identities that have such a stream open, or had one in the last 5 s, and the split is refused while any node lists one. There is no `--force`: stopping the reader does the same, and is no slower.

## Stores

A store that lacks a cursor was given the consumer's confirmed position. For a child that is wrong. A database that has gone back to before a split lacks the children's rows, and would have skipped all that had been confirmed there, in silence.
Initial cursors are now given by family, and only to a store that has not begun that family. In PostgreSQL a child's cursor is added by the transaction that has its parent's last batch.

A feed stores no meter's type: the node looks it up in the shard's sessions. A sealed shard has none, so a forwarder that was behind at a split stored its last readings with no type.
I had missed that, and the Kafka test's check of types found it. The node now asks the live shard of each address, in its own replica if it has one.

## Restoring a backup from before a split

This was the least expected part. The restored cluster has the parent again, live, and its next split gives out the same numbers, perhaps to other ranges.

- The table or topic has readings of shards that the backup does not know. Their counters must be closed too. The lost topology is not needed for that: the address of one reading tells which shard of the backup is the ancestor.
- Stores still hold cursors under the old numbers. A child begins in its parent's era, which the restore has raised, so such a cursor jumps to the new child's first record.
- A reader that runs through the restore is in the children, while the parent has new records. The rehearsal showed the loud case, in which the forwarder stopped with "there is no shard 26". The quiet case is a cluster that splits again before the reader is back.
  So when a child that has been read vanishes or jumps, the reader walks again from the first shards.

I first took one address for each number, and wrote off as too rare the backup that is restored twice, with one number given to two ranges in between.
The existing rehearsal does restore twice, and Kafka got repeats at once. It is now one address for each era of each number.

A backup is each shard's snapshot at a moment of its own. One taken from a parent that was sealed meanwhile would have no meters, so the node checks after the export, and the command begins again.

## A node that has not heard of a child

It used to answer `INVALID_ARGUMENT` for a number that it did not know, which ends a reader for good. Answering `UNAVAILABLE` always would make a mistyped number wait for 30 s. It now asks the metadata group's leader, in that case only.

## Twelve shards for a new cluster

With splits, a cluster need not begin with all the shards that it will ever want. These are three pairs of runs, taken in turn on the same seeds, with a node killed after 5 s:

    reweave sim run --profile lean --scenario storm --meters 2000000 --rate 30000 --cores-per-node 4 --duration 11s --kill-at 5s --shards N

| | 12 shards | 48 shards |
|---|---|---|
| CPU, µs a report | 50.2, 50.8, 38.1 | 59.4, 57.6, 38.9 |
| Most memory of a node, MB | 1,057, 1,026, 1,036 | 1,369, 1,324, 1,308 |
| Failover, ms | 575, 481, 276 | 506, 497, 554 |
| Recovered | 64.9% to 65.2% | The same |

Nothing was refused. The player was 3 to 25 ms late at p99. Twelve cost 2% to 16% less CPU and over a fifth less memory, and failover shows no difference, so the default is four shards a node.

It has a price in the limits that are set for each shard. The digests of 128 counters reach to a fleet of 24,500 meters, where they reached to 98,000, and the watch on payloads takes four times as long to go round a large fleet.
There can be 12 shares of a feed, where there could be 48.

The advice in `status`, of three shards a node and 3M sessions a shard, is a judgement and was not tuned. It keeps a shard's split near the size that was measured.

## The pause, as a station sees it

With three shards of 2.25M sessions, an acknowledgement first waited up to 1,439 ms. The logs of a run with one such shard put 740 ms in the entry that divides it, on one core, and 150 ms in all the rest.
After the changes in [dividing a shard](dividing-a-shard.md) and [splitting a group](splitting-a-group.md), the same load [waited up to 653 ms](runs/earlier-figures.md#splitting).
