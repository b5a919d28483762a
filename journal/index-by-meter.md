# Finding one meter's records

**Problem.** `explain` read a feed backwards for two seconds, which is minutes of a shard's traffic. A meter's history needs days, in a second.
Memory had under 4 bytes a meter to spare, and the disk about one byte a report.

| option | cost | |
|---|---|---|
| Each reading points to its meter's last, and the session to the newest | 5 bytes a meter in memory (135 MB), a new record format, reads one after another, and no failed copies | Not built |
| A key-value store beside the feeds | A random write for each record, compaction, and its own trimming and repair | Not built |
| A sorted index file for each segment | About 4 bytes a record; must be built again after a crash or a snapshot, from a segment that has left memory | Not built |
| A Bloom filter in each pack | 0.92 bytes a report; a search reads 176 bytes of every pack | Chosen |

A filter is made from the blocks as they are packed, and lies under the pack's checksum. So it is written, trimmed and rebuilt with the pack, by code that
already existed. Each line of 128 bytes has its own checksum, and one that fails says "maybe". Blocks that were never packed are read whole.

The first plan was one key, the meter, at 16 bits. But two records in three are copies that only `explain` wants, and a history would have unpacked
a pack of verdicts for every reading to find no failure in it. So there are three kinds of key in one filter, each with its own number of bits:
failures 12, readings 9, and copies, by session and counter, 5.

## Measured

`BenchmarkMeterHistory` writes one of 48 shards of 27M meters, and searches both feeds, one after the other. The machine had 32 cores and a load over 100.

| traffic kept | first search, from the disk | mean of 20 |
|---|---|---|
| 30 minutes | 12 ms | 19 ms |
| 6 hours, 2.2 GB | 148 ms | 51 ms |

The cost is linear, so a day should take 0.6 s from a local SSD. That was not run. A day is about 27,000 packs, with two or three small reads each, which
a disk limited to a few thousand reads a second cannot give in time; a search stops after 3 s, newest first, and says so. `--since` skips older segments by their files' times.
The next step would be one filter for many segments, sliced by bit so that one read answers for all.

The filters' size is from `sim run --scenario normal --profile lean`. Making them took 77 ns a report, a seventh of packing.

## Timed

At 27M meters, searching six hours of
traffic took 0.15 s from a local disk (`BenchmarkMeterHistory` in `internal/server/admin`).
