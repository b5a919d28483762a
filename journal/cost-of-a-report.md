# The cost of a report, from its leader to its consumer

## Problem

Three targets depend on it: CPU at Fernmoor's load, 600,000 reports a second on three nodes, and
throughput at 24 nodes. At commit d3a9ffb, with 90,000 reports a second and 9M meters, the three nodes'
profiles came to 33.8 CPU-seconds in 7 s. This part was 7.5 of them:

| | CPU-seconds | what the profile showed |
|---|---|---|
| Applying entries, on three replicas | 3.5 | Waiting for memory: 0.44 on the first byte of a session's row, 0.73 in `Feed.Append` |
| Admitting reports and trying candidates | 1.3 | The same, for recent frames |
| Serving feeds | 1.3 | A copy of each block, then structs, then their size, then their bytes |
| Writing feeds | 0.5 | 400 µs for each write of 256 KB |
| Collecting garbage | 0.55 | Mostly AES key schedules |
| Checkpoints | 0.3 | All of every table, each time |

The work itself is small. With its own data in the cache, a clean report's whole way through three replicas
took 1.6 µs (`BenchmarkCleanReports`). In a node, each of 48 shards runs for a few reports and then lies
idle while megabytes of other work pass through the cache.

## There was no regression

Two late runs on virtual machines had cost 21 µs a report against 15 to 16. Commits 9c8cabe and 7421167 in
turn, on a machine that ran nothing else (613,000 reports a second for 12 s, 9M meters, data in memory):

| | µs a report | acknowledgement p99, ms |
|---|---|---|
| 9c8cabe | 22.9, 18.1, 17.3 | 8,397, 253, 137 |
| 7421167 | 18.1, 18.1, 17.7 | 306, 254, 143 |

The one run that fell behind was the older commit's. Both were within a tenth of their 12 cores, so a little
stolen time tips either over.

## What helped

| change | measured |
|---|---|
| Read the rows, buckets and held copies for up to 64 operations before doing any, so that their misses overlap | Applying: 3.5 to 2.7 s, together with the next |
| `Append` takes no lock, and an entry's records are published together. The lock was never contended, but its fence waited for each record's stores to reach cold memory | `Append`: 0.73 to 0.39 s, with the checksum |
| Readers use blocks in place, and protobuf is written straight from the records. Verdict streams wake on every fourth beat, unless they are busy or are for confirmed repeats | Serving, without TLS and the socket: 0.90 to 0.38 s |
| Writes of 1 MB. A direct write cost about the same at any size: 450 to 960 µs a MB at 256 KB, and 190 to 290 at 1 MB. The blocks stay readable until their memory is needed, so a reader that is a beat late no longer goes to the disk | 0.54 to 0.14–0.31 s, for about 65 MB more memory |
| AES with its round keys on the stack, since taken out (commit 534099f) | `Verify` 538 to 221 ns, `Decrypt` 463 to 171 ns, and 2 KB less garbage a reading |
| Checkpoints of changed rows | Below |

Those figures are from single profiles on a busy machine. Whole nodes, in turn on a machine that ran nothing else
(6M meters, 9 s, data on disk), before the checkpoints changed:

| µs a report, three runs | 90,000 reports a second | 385,000 |
|---|---|---|
| 6faf4f1 | 52.5, 50.0, 48.0 | 24.5, 23.1, 22.8 |
| 534099f | 46.4, 50.9, 42.0 | 21.8, 21.9, 20.6 |

So about 7%, and at the lower rate that is within the runs' spread. Halving this part cannot halve a node:
the rest is stations' sockets, replication and the search.

I first tried to keep `crypto/aes` off the heap. `NewCipher` is over the inliner's budget, and with a profile
to inline it, its block still escaped. So I wrote 40 lines of AES-NI assembly, which is in the figures above.
It was then taken out: it saves about 1 µs a report, and promise 1 should rest on the standard library's cipher,
not on one of our own.

## Checkpoints of changed rows

A checkpoint wrote all of a shard's tables, 96 bytes a meter. The log's length is set by the time to
restart, so that came to twice the log's own bytes at Fernmoor's load, and as many at the peak. Yet between two
checkpoints about one row in eight changes, and in only 27 of its bytes.

| option | bytes a report, Fernmoor and peak, calculated | |
|---|---|---|
| Whole tables | 240, 120 | Version 1 |
| The same, with a log twice as long | 120, 60 | No new format, but twice the replay at a restart |
| The changing columns of every row | 62, 31 | Still reads every row each time |
| Changed rows, whole | 84, 84 | |
| **Changed rows, and of most only the bytes that a reading changes** | 31, 31 | Chosen: 10 for the changes, and 21 for a whole copy whenever they reach half of it |

Counted with `strace` on one node over 30 s (4.5M meters, 45,000 reports a second, which has Fernmoor's
ratio), checkpoints fell from 237 bytes a report to 8, with no whole copy in that time. Verdicts were 121 to 135,
readings 52 to 55, and the log 136. `/proc/PID/io` is no use here: it gave three times as much.

The ledger is a node's own affair, and snapshots still carry version 1. I upgraded a cluster of d3a9ffb under
load, one node at a time, wiping a new node among old ones and an old one among new. The audit of 1.85M reports
was clean. That release, started on version 2's data, stops and leaves the checkpoints, tables and feeds as they were.

One run of `benchmarks/rejoin` at 27M meters, on a machine at a load of 60: restart 4.9 s, rebuild 11.8 s, 3.8 GB
resident, import 64 s. Its ledgers were fresh, so that restart is not the worst case. Importing 9M there took 10.3 and
11.5 s, against 9.7 and 8.3 at d3a9ffb; I did not find out which change that is from.

My first rule began a new file once the additions passed half of the *first* copy. After an import every
shard then wrote itself out again, which a profile showed at once. New rows repeat nothing, so the limit is
now set by the tables' present size.

What it costs: one more sync for each checkpoint; up to half as much again to store, which takes a shard of
560,000 meters 0.35 s to load against 0.21 (`BenchmarkLoad`, on a busy core), so the log is kept shorter; no way back to the
last release on the same disk; and a removed
meter's keys, or a flipped bit, stay on disk until the next whole copy, about 25 minutes at Fernmoor's load.

## Crowded addresses

With 270M meters, eight share an address. My benchmark put that at 0.9 µs a report at first and 0.4 after the
changes above (`BenchmarkCleanReports`: 1,551 and 2,476 ns, then 1,200 and 1,574), and I took it for settled.
Profiles of 6 and 23 nodes showed 1.5 µs, a third of the gap between them. The benchmark's one shard keeps its
stations' debts and its branches warm, and it has no candidates.

The leader fetched two cache lines and both keys of all eight, sorted them, and looked up the station's debt,
to make one trial that nearly always succeeds. Now it reads only each row's counter, tries the likeliest, and does the
rest only if that fails. A long shot from the search fetches only the meters whose counters are near. The trials
made and counted are the same. In the benchmark, admitting fell from 2.0 to 1.4 times the cost of applying; its
total moved by less than its noise.

What is left is eight misses for the counters. A byte of each counter beside its index cell would spare most of
them, for about 0.1 µs and 47 MB. It is not built.

## What did not help, or was not worth it

| idea | finding |
|---|---|
| Compress the feeds | `experiments/feedpack`, on a shard's real segments. S2 over 1 MB takes verdicts to 44% for 1.0 ns a byte, and over one block to 60%; zstd to 39% for 4 ns. Readings stay at 82 to 87%. That is 0.4 µs more a report on three replicas, to save 72 bytes of writes. The missed targets are of CPU, so it is not built. It is the way to halve a day's verdicts if disks matter more. Later built: [bytes-on-disk.md](bytes-on-disk.md) |
| Log a further copy as a reference to the first | On paper. Every replica needs the frame to write the verdict. Taking it from the reading feed makes applying depend on a disk and on trimming; a replicated ring of frames adds two cache misses on each follower, and belongs in every snapshot |
| Only the leader decrypts | On paper: 40 bytes more in the log and on two links, and a new entry version, to save two calls of 171 ns |
| Huge pages for the whole heap | Advised and collapsed on one node of three at a time: no difference that I could see on a busy machine, and about 40 MB more |
| Huge pages or `fallocate` for feed writes | No steady gain at 1 MB: 188 to 230 µs a MB, against 227 to 286 |
| Measuring with the data in `tmpfs` | Misleading: its page faults were a quarter of a saturated node's profile |
