# Feeds as fixed blocks beside the log

## Problem

Each shard has two feeds: readings, kept until consumers confirm them, and verdicts, about 1 TB a day at
Fernmoor's load. Offsets must be the same on every replica, a new replica must be able to fetch them,
and they must not add a second sync to the acknowledgement.

## Options

Only the last was built; the others were rejected on paper. A general store was measured for the log
instead, in `experiments/logstore`.

| option | why not |
|---|---|
| The Raft log is the feed | No second write, but a reading's existence is decided when its entry is applied, so a reader would need the state. The two feeds also have different lifetimes, and the log would have to last as long as the longer |
| Keys in an LSM store | Compaction rewrites data that is only ever appended and deleted from the front |
| Variable blocks with an index | 16 bytes a block is 190 MB a day, and it must be rebuilt or stored |
| **Blocks of one size** | Chosen |

## What made it simple

A block is sealed only when the next record does not fit, and a checkpoint carries the open block's
bytes instead of flushing it. So every replica has byte-identical blocks. A block's place follows from
its number, an offset is found by bisection, recovery is "ignore what follows block N", and a snapshot
sends only the blocks that the receiver lacks.

## Wrong guess: the page cache is free

I estimated 0.1 to 0.2 us a report for buffered writes. On 4-core virtual machines at 300,000 reports a
second, `pwrite` of feeds was 1.5 of 11.8 CPU-seconds, and of checkpoints 0.9 more: each fresh page of
cache is a fault in the hypervisor. Feeds now use direct writes ([of 1 MB](cost-of-a-report.md)), and keep their newest blocks
in memory for readers that follow. In the next profile feed writes were no longer among the 120
dearest functions. The buffered version is in commit 01ff598.

## What it costs

The segment in which a feed ends cannot be trimmed, nor any after the last checkpoint. A drill on 64 MB
disks with 48 shards never resumed for that reason. A disk needs 20 MB a shard, and a smaller one
raises an alert that says so.
