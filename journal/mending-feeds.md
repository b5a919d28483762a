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

The first damage puts every segment of that feed in doubt, and all are read once. Nothing reads a feed that nobody
has asked for, so rot on all three can still go unnoticed until it is too late.

## A block that nobody has

A replica could send no snapshot while a block of its feeds was bad. With the other two empty or far behind, nobody could mend it, and the shard stayed
down for the sake of 32 KB, even of old verdicts. Once mending has failed, such a block is now sent as zeros, and the receiver stores it as damage that it will
mend if a copy turns up. Sending zeros at the first attempt would be simpler, but a move could then drop the last good copy.
The failure is noted for each segment. One note for the whole feed let old damage, even once trimmed, put a hole in a backup where the others had the block.
A consumer that reaches such a block waits there: to pass it would skip readings in silence.

The search for an offset also failed if it only passed over a bad block, so one could hide half of a feed. It now goes by the next good one.
