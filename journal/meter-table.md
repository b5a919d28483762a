# The meter table

## Problem

Every node of three holds all 27M sessions, in under 4 GB, reads one at random for each report, and
must checkpoint them without stopping the shard.

## First design: 20 KB pages, copied on write

Rows of 80 bytes in pages of 256, with no pointers inside a page. I expected the collector to find that
free, and a look-up to cost 0.1 to 0.2 us. Both were wrong on virtual machines (commit 96ee495, 90,000
reports a second):

- The first touch of a row took about 0.57 us: 0.51 s of a 10 s profile on one line. With 4 KB pages
  over 3 GB, every read also walks two levels of page tables.
- 210,000 pages are 210,000 objects to mark and spans to sweep. Marking took 26 to 65 ms, with the
  clean path assisting, and the acknowledgement's p99 was 127 to 144 ms.

## Options

| option | result |
|---|---|
| Memory outside the Go heap | Not built: it needs manual freeing while an image may still read it |
| One reservation of 1.3 GB of address space for each table | Not built: fails on 32-bit systems and under strict overcommit |
| **10 MB chunks on the heap, advised as huge pages** | Chosen. Marking with the table alone fell to 3 to 15 ms |

Chunks are too large to copy on write, so it is turned round: the table changes in place, and gives the
image a copy of 32 rows just before their first change.

## Not visiting it at all

Two reports in three are further copies of a frame verified a moment ago. The leader now keeps recent
findings in a ring, and writes the finished verdict into the log for those. They need no tag check, and
no replica touches the table for them. The rest of a batch's look-ups are issued together, so that
their cache misses overlap.

Together: the same line fell from 0.51 s in 10 to 0.10 s in 6, and applying entries from 0.26 to 0.12
of a core.

## The collector's pace

Go's default would let a 3 GB heap double. The node sets the percentage five times a second, to leave
256 MB of headroom. `GOGC` overrides it.

## The window

128 counters are 32 hours of readings, which covers a station that flushes a day's spool. 64 would save
216 MB. A meter that reboots inside its window would look like a repeat, so a byte of each of its first
two frames' MICs is kept to tell the two apart. It only chooses the verdict's reason.

## Sizes as built

| state | size |
|---|---|
| A session: address, keys, profile, next counter, and which of the last 128 were delivered | 84 bytes, and about 6 of index |
| Digests of its last frames | 2 MB a shard, or 8 bytes a session if that is more |
| Its unused counters behind those 128 | 38 bytes for a jump, or for the holes among 128 counters. An outage's are kept for at least 7 days, if the shard has room: 1 to 4 for each session, and 128 for any one |
| Its listing in the meter's home shard, chosen by EUI, which orders re-keys for `internal/core/registry` | 16 bytes, and about 6 of index |
| A tombstone | 18 bytes on disk, and a thousandth of that in memory |
| Accounts of delivered, rescued and lost readings | 1 MB a shard, and at most 1.5 MB up to 2,700 stations |
| A held copy | at most 240 bytes, for a few seconds |
| A consumer's position, holder and spans in doubt | small |
