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

`BenchmarkMeterHistory` writes one of 48 shards of 27M meters, and searches both feeds, at that time one after the other. The machine had 32 cores and a load over 100.

| traffic kept | first search, from the disk | mean of 20 |
|---|---|---|
| 30 minutes | 12 ms | 19 ms |
| 6 hours, 2.2 GB | 148 ms | 51 ms |

A day is about 27,000 packs, with two or three small reads each, which
a disk limited to a few thousand reads a second cannot give in time; a search stops after 3 s, newest first, and says so. `--since` skips older segments by their files' times.
The next step would be one filter for many segments, sliced by bit so that one read answers for all.

The filters' size is from `sim run --scenario normal --profile lean`. Making them took 77 ns a report, a seventh of packing.

## A whole day

`-hours 24` writes 54M readings and 162M verdicts, in 9.0 GB. Both feeds were searched at once, as a node does, on 4 cores of their own, while other programs
used the same disk. "Cold" is after the files were dropped from the page cache. Each row is four cold searches and three warm ones.

| | cold, ms | warm, ms |
|---|---|---|
| As built: 8 readers for each feed | 676-794 | 82-175 |
| 32 readers | 702-812 | 106-280 |
| A pack's header and whole filter in one read | 734-781 | 98-125 |
| That, with 32 readers | 591-675 | 105-122 |
| No read-ahead by the kernel | 725-947 | 119-292 |

So the target of a second holds, and none of the changes was worth its code. I had guessed that the count of reads was the limit, but a third as many
gained nothing alone. On cores shared with a load of 60 to 85, cold searches took 0.70 to 1.46 s. The traffic has no damaged copies, and the time has no network.
With `--history` of several days, a search of all of it takes longer in proportion; `--since 24h` does not.
