# Pebble for a shard's small stores

## The question

A shard has four small stores of its own: a feed of kept frames with an index in the leader's memory, an archive of tombstones, a directory of each meter's sessions, and Bloom filters that index the feeds by meter. Pebble had been measured only as a log.
If it were about as good for these, it could replace their code.

## The measurement

`experiments/stores` is a module of its own, and runs each pair at the size of one of 48 shards of 27M meters. Pebble has its default sizes, a Bloom filter, and no log, since the shard's would replay what a crash loses.
Times are the whole process's CPU, with compactions. The cells are the range of three runs on a busy machine. Both stores of a pair found the same answers.

| store | work | | to add one | to ask for one | disk, bytes each | memory |
|---|---|---|---|---|---|---|
| Kept frames | 2.25M are added, and five calls of an import fetch 49,912 | own | 0.28 to 0.30 µs | 32 to 39 µs | 102 | 1.5 to 3.4 MB, and 9 MB at a leader |
| | | Pebble | 5.5 to 6.5 µs | 23 to 39 µs | 112 to 131 | 5 MB |
| Tombstones | 3.9M are added in 120 batches, and 50,000 addresses are asked about | own | 1.0 to 1.1 µs | 3.3 to 6.9 µs | 18 | 0.1 MB |
| | | Pebble | 3.5 to 3.8 µs | 32 to 33 µs | 25 | 7 MB |
| Directory | 562,500 meters are imported, and then again | own | 0.5 µs | 0.2 to 0.3 µs | 16 | 12 MB |
| | | Pebble | 18 to 19 µs | 20 to 23 µs | 19 | 4.5 MB |
| Index by meter | 4.5M readings are added, and 10,000 meters' offsets are listed | Pebble | 4.2 to 4.5 µs | 0.2 to 0.5 ms | 10 to 11 | 5 to 6 MB |

The filters are part of a pack, and were not run again. Their figures in [index-by-meter](index-by-meter.md) come to 0.23 µs and 2.8 bytes for a reading and its three reports, and 19 to 51 ms for a search that also reads the records.

## The choice

All four stay.

- **The directory** is 35 to 100 times slower in Pebble. A call of 2,500 meters would hold up its shard for 50 ms, on every replica, since applying an entry reads it. Pebble would save 360 MB at 27M meters on a node that has every shard.
- **Tombstones** are worse in every column.
- **The index** is far faster to ask in Pebble, but an operator asks a few times a day, and every replica pays for every reading. That would take about 19 times the CPU and 4 times the disk, with no key yet for a failed copy.
- **Kept frames** are the one case with something to say for Pebble. Fetching is as fast or faster, since the feed reads a whole block for each frame that lies alone, and the leader would need no index. But each of three replicas would pay 20 times as much for each frame,
  and most kept frames are other networks', which nobody ever fetches. Expiry would also need a second order, by time, which was left out here.

Beyond the numbers, the feed and the archive already travel in snapshots, are mended from peers, and run in the deterministic simulation. Pebble starts goroutines of its own, so all of that would have to be built again around it.

Not measured: a larger block cache, and one Pebble for all of a node's shards.
