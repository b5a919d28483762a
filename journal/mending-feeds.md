# Mending a feed in place

## Problem

A replica with a corrupt feed erased itself and fetched a snapshot, once another voter said that it was whole.
But a replica knows of damage only when somebody reads it. With feeds damaged on two nodes and the third killed,
one trusted the other and erased its meters and counters. The other could send no snapshot, and the shard stayed
down even after the intact node had returned.

## Options

| option | result |
|---|---|
| Have the source read all its feeds first | Narrows the window. The source may still die during the transfer |
| Receive a whole snapshot beside the old replica, then swap | Safe, but needs the room twice, a new path through Raft, and one source with no damage at all |
| **Fetch only the bad blocks** | Chosen. [Blocks are the same on every replica](feed-store.md), and each has a checksum |

A bad block is overwritten, which loses nothing. Any replica of the same lineage can give it, current or not, so two
damaged replicas mend each other. The replica keeps its vote and may lead. The rules for taking turns to be erased,
and for giving up leadership meanwhile, went away. The erasing version is in commit 62d01fb.

## What else erased too early

- A missing last segment made the checkpoint fail to load, which cost the whole replica. It now loads as damaged.
- A missing segment in the middle moved the feed's start past it. The next checkpoint then deleted the good segments
  before it, and until then a reader from the oldest skipped unconfirmed readings in silence. The start is now the
  oldest file, and a replica that lacks unconfirmed readings sends their readers elsewhere.

The first damage puts every segment of that feed in doubt, and all are read once.

## Rot that nobody reads

Damage was found only by a reader, so it could build up on all three replicas while a consumer was away. Each node now checks one segment a second,
of its shards in turn: two turns in four for readings, one for kept frames and one for verdicts. What it finds takes the same path as a reader's finding.

- A pack's two checksums are enough, so nothing is unpacked.
- Segments under an hour old are left out, and so is a disk that is slow. Live consumers read those segments anyway. The timed tests and benchmarks therefore never see the scrub.
- By arithmetic, a day's readings of 27M meters take some days to go through. A faster pass would read more than the node writes.
- A segment costs 0.9 to 1.1 ms of CPU if it is packed (2 MB), and 2.6 to 3.3 ms if not (4 MB), so at most 0.3% of a core. The wait for the disk added 0.4 to 0.9 ms.
  That is `BenchmarkScrub -benchtime 100x`, three runs, past the page cache, on a shared machine's fast disk. The tombstones' megabyte was not timed.
- The place is not stored, so a restart begins at the oldest again.

## A block that nobody has

A replica could send no snapshot while a block of its feeds was bad. With the other two empty or far behind, nobody could mend it, and the shard stayed
down for the sake of 32 KB, even of old verdicts. Once mending has failed, such a block is now sent as zeros, and the receiver stores it as damage that it will
mend if a copy turns up. Sending zeros at the first attempt would be simpler, but a move could then drop the last good copy.
The failure is noted for each segment. One note for the whole feed let old damage, even once trimmed, put a hole in a backup where the others had the block.
A consumer that reaches such a block waits there: to pass it would skip readings in silence.

A cursor past the hole always worked, but nothing said where that was. The client retries `UNAVAILABLE` without a word, so the offsets are in the node's alert.
A final error for the reader was weighed and left: a node cannot tell a lost block from one whose last holder is away. So the operator decides, with
`consumers skip`, which is only `Confirm` and `Settle`. It refuses while the consumer has readings before the hole to confirm.

The PostgreSQL and Kafka forwarders keep cursors of their own, and the manual had the operator move those by hand. Tried end to end, that doubled 196 readings in Kafka.
Its cursors cannot be edited, so the advice was to delete them. But then *every* shard starts from the cluster's confirmation, which is up to a second behind the topic.

| option | trouble |
|---|---|
| Follow the cluster's position whenever it is ahead | A database restored from an old backup looks the same, and would lose readings that the cluster still has |
| Record each skip in the shard | New replicated state and API, for an event that takes three bad disks |
| **`--skip SPAN`, which moves one cursor if it lies in the span** | Chosen. It may stay in a service's file. It refuses to pass the cluster's position, so a span must be typed alike twice |

The search for an offset also failed if it only passed over a bad block, so one could hide half of a feed. It now goes by the next good one.
