# Bytes on disk

62d01fb stored 193 bytes a report and wrote about 350 on each replica: the feeds, 129 of log, and the tables. History's
traces and digests then took the tables' share to 85. The targets were 65 and 150. With water meters the first is met, and so is the second by
calculation. Both are missed with random payloads. [performance.md](../docs/performance.md#disk) has the figures.

## The feeds: pack behind the appender

| option | finding |
|---|---|
| A compact record, written in `Apply` | On paper. A 32 KB block holds under half a second of a shard, and copies are up to 3 s apart. Larger blocks would change the numbering that mending and snapshots rely on, and every live consumer would pay to decode |
| **Compress 1 MB at a time, in the writer** | Chosen. It is local: a pack gives back the same blocks, so memory, mending, snapshots and offsets are unchanged, and replicas need not agree on what is packed |
| Verdicts that take their frame from the reading feed | On paper, 20 bytes a report less. But a verdict would die with a trimmed or damaged reading, and cost two packs to read |
| The key in place of the decrypted payload | It would keep removed meters' keys for as long as their readings |

`experiments/feedpack`, on one shard's segments at 625 transmissions a second, with random payloads. Times are from a busy machine.

| | verdict, of 136 bytes | reading, of 172 | ns to pack a verdict |
|---|---|---|---|
| S2, 1 MB | 61 | 150 | 150–210 |
| zstd fastest, 1 MB | 54 | 143 | 450–630 |
| columns, 32 KB | 59 | 119 | 600 |
| **columns, 1 MB** | 35 | 110 | 170–250 |
| columns, 4 MB | 34 | 110 | 160 |

I expected to need 4 MB to catch late copies, at three times the memory. It gains 1.5 bytes.

The first columns gave 44 bytes a verdict, and I blamed the reports' headers. Those were 9. The cause was that one verdict
in six repeats a confirmed frame in its standard form, 53 bytes, which is now worked out from the frame as sent. What is left is mostly
ciphertext: 21 of a verdict's 35 bytes, and 45 of a reading's. A water meter's payload takes 16 bytes, and a random one 40.

A checkpoint needs blocks on disk before their pack is complete. They go to the old plain file, which is deleted once the segment's packs have
been synced and read back. Mended blocks go there too. A file for each pack would have made 1.4M files a day, and sparse files would have
hidden the true size. The early writes cost, by calculation, about 20 bytes a report at 2M meters and 3 at 27M, where checkpoints are further apart.

The test that cuts the power at every operation found an older fault: a process killed between `mkdir` and its sync left a directory that
the next one took for durable. It also showed that a crash may bring back part of a trimmed segment. That counts as damage until the next trim.

## The log: phrases

An earlier note rejected references in the log, since followers would need the frame. They now have it from a ring of the log's own recent
byte strings, 256 KB a shard, which images carry. The leader keeps the same ring and checks each reference against it, so nothing
can go stale. Entries expand to the old operations, and `Apply` is as it was. A normal day's take 55 bytes a report in place of 129.

That note was right about cache misses. I guessed 0.2 µs a report for the leader and three replicas; on real nodes it was 7% of
their CPU, three fifths of it waiting for the rings. Putting an entry's names together, and reading their places first, took a cold
benchmark of 48 shards from 3.2 to 1.4 µs, on a machine with five times as much work as cores. Packing was another 5% of a node, and
the two were a quarter of a saturated one before that change. What the shorter messages and writes save was not measured apart.

A byte of log now replays over twice as many reports, so the tables count half as much towards the log's length.

## The tables

`BenchmarkLedger`, in bytes written for each reading, between rewrites. Its load times were too noisy to give more than a ratio.

| changes | the ledger may grow to | water | random | longest load |
|---|---|---|---|---|
| plain | 1.5 times the tables | 255 | 255 | 1 |
| plain | 3 times | 156 | 156 | 1.7–2.4 |
| columns | 1.5 times | 133 | 189 | 1.1–1.3 |
| **columns** | **1.75 times** | 99 | 143 | 1.4–1.6 |

A meter changes once in 15 minutes, so rarer checkpoints save nothing. Whole copies were still plain here.

## From 200 to 150

All of that came to 201 bytes on a loop device (2M water meters, 40 s). Counting each write by its file gave the parts:

| packs | early writes | checkpoints | log | zeros for the log's first files | tables, with no rewrite | file system |
|---|---|---|---|---|---|---|
| 66 | 23 | 9 | 61 | 11 | 17 | 13 |

The early writes and checkpoints are an effect of the small fleet, whose log is a sixth as long as at 27M. The zeros are written once.
The other three were measured again on recorded data, column by column and operation by operation:

| change | before | after |
|---|---|---|
| A plane that is mostly one byte is stored as its exceptions. Huffman's code spent a bit on each of the others | 36.7 a verdict, 87.9 a reading | 35.9, 85.6, and a little quicker |
| A report's header is logged as steps from its station's last, in place of two phrases and six bytes. A confirmed repeat is logged without its payload | 56.1 a report | 48.3 |
| The ledger's whole copies are columns too, which halves them, and their planes are sparse as well | 94 a reading for water, 143 for random | 49, 90 |

A step is wrong if an entry is missed, where a phrase was merely absent. So entries count their leader's turns, and each term begins afresh.

A compressed copy left room for five or six rounds of changes under the old limit of 1.75 times the tables. That gave 47 and 85 bytes, but the
longest load took 2.3 µs a meter on a busy core, or 15 s of a restart's 20 at 27M. At 1.5 times it takes 1.6 µs. Rows that an import adds stay plain, and so does a copy that a table's new shape forces:
compressing those was 7% of a node in the seconds after an import.

No run at 27M has been made since. An eighth of it was (3.4M meters, 6 shards, 3,750 packets a second, random payloads, the last 220 s of 440), on a
machine so busy that verdicts were late. The device took 171 bytes: 74 of packs, 51 of log, 21 of tables with no rewrite, 3 of early writes and checkpoints,
and about 15 for the log's partial pages, which full batches would cut to 5. With rewrites that makes about 170 for random payloads.
For water meters the parts add up to 146: 64 of packs, 53 of log, 16 of tables, and 13 for the rest. That is a calculation. `benchmarks/run.sh disk` measures it.

### What random payloads would need

A transmission's 40 bytes are stored three times, and none compresses: plain and encrypted in the reading, and encrypted in the verdicts. By the columns'
sizes, verdicts that cite the reading feed would save 23 bytes a report, which meets both targets. I designed it and did not build it:

- A filling disk drops confirmed readings first and keeps verdicts, which would then hold twice their size in readings.
- A pack of readings that is lost on all replicas would take three packs of verdicts with it.
- A pack that straddles a checkpoint would cite readings that a restart has yet to replay, and that a forced recovery never does.

## Measuring

`write_bytes` in `/proc/PID/io` gave 1,200 to 1,600 bytes a report for both commits, probably because it counts a whole large folio each
time the log dirties one. A loop device's own count gave 349 for 62d01fb, as expected. One run with water meters is left out: it gave 44 and 154,
too little to hold the reports that were due, so the overloaded cluster had fallen behind the schedule that the count was divided by.

## History's room

It is now what leaves a quarter of the disk free, measured five times a second, so it gives way to unconfirmed readings and to other programs. It never falls under
the old default. While a shard is loading there is no limit, since its feeds would count as somebody else's and every restart would trim. A rebuild
fetches at most 6 GiB, about as many reports as before: a day's would keep the replica away for an hour. `--history` stays at 24 hours, since people may rely on it to delete.
