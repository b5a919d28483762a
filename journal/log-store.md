# The log store

## The problem

Each of 48 groups adds an entry every 5 ms, 10 to 70 MB/s on a node, and nearly every entry is
deleted within minutes without being read. An acknowledgement waits for the fsync, and the node has
four cores for everything. Pebble was the first choice.

## Own log or Pebble

`experiments/logstore` drives both with the same open-loop load for 40 s: one synced batch a pulse,
and the oldest entries dropped beyond a window. Pebble v2.1.7 has 64 MB memtables, no compression,
lazy compaction and range deletes. It was not tried with value separation. The machine was a shared
virtual one with other heavy work on it, `GOMAXPROCS=4`, one run each, so the tails are mostly noise.

| load, window | store | p50 | p99 | cores | bytes written | resident | read it all back |
|---|---|---|---|---|---|---|---|
| 10 MB/s, 256 MB | own | 1.7 ms | 5.1 ms | 0.22 | 1.09x | 17 MB | 0.12 s |
| | Pebble | 2.0 ms | 4.7 ms | 0.37 | 2.11x | 149 MB | 0.56 s |
| 10 MB/s, 1 GB | own | 1.7 ms | 12.3 ms | 0.16 | 1.09x | 19 MB | 0.18 s |
| | Pebble | 2.0 ms | 7.8 ms | 0.29 | 2.11x | 147 MB | 0.66 s |
| 69 MB/s, 256 MB | own | 2.0 ms | 4.8 ms | 0.24 | 1.28x | 28 MB | 0.09 s |
| | Pebble | 2.0 ms | 6.8 ms | 1.10 | 2.63x | 158 MB | 1.0 s |
| 69 MB/s, 1 GB | own | 1.9 ms | 7.3 ms | 0.18 | 1.24x | 25 MB | 0.26 s |
| | Pebble | 2.1 ms | 9.6 ms | 1.22 | 3.65x | 160 MB | 3.1 s |

The guess was that compactions would show in Pebble's latency. They did not, and at the low rate
its p99 was the better one. What decided it was CPU and disk: under heavy load Pebble takes a core
of the four, and writes everything two to four times.

## Choices within the log

- **Every record restates the term, vote, commit index and the entry before it.** Replay then needs
  no notion of truncation, reset or snapshot, and notices a missing record by itself. So damage
  need not be told from a torn write: both end a segment, and reading goes on with the next.
- **A checkpoint rewrites the group's unapplied entries.** Otherwise one group with no leader would
  pin the oldest segment for ever while the others wrote.
- **Segments are reused under the same name**, ordered by their header, so a steady log touches no
  directory.
- **Checkpoints bypass the page cache; the log does not.** On 4-core machines at 90,000 and 300,000
  reports/s, writing checkpoints through the cache was 5.5% and 7.6% of a node's CPU. The log's
  writes were 2.2% and 2.5%, since reused segments stay cached. A lagging member is fed from the
  log entry by entry on the leader's goroutine, which must not wait for a disk.
- **The log is half the size of the checkpoints.** It was their whole size at first, which makes
  checkpoints cost no more than the log. But a restart reads all of it and replays about half.
  With 27M meters, under 55,000 reports/s, a node that was down for 10 s was ready after 10.3 s
  (its files dropped from the guest's cache, 1.2 GB of log), and one with an empty disk after 10.3 s
  too (3.2 GB of snapshots over loopback). Both are single runs.

## Fewer wake-ups did not help

An entry costs 165 to 220 µs over three replicas. The profile is flat and full of cache misses, and
an entry wakes a goroutine eight times, so halving that looked worth a fifth. The commit "Wake a
group half as often for each entry" does it: followers reply from the log's goroutine, and a leader
sleeps through its own fsync and the slower reply.

| alternating runs | eight wake-ups | four |
|---|---|---|
| `BenchmarkPulse/1KB`, µs an entry | 188, 199, 190 | 194, 206, 184 |
| a real cluster at 4,000 packets/s, µs a report | 230, 263, 223 | 235, 250, 227 |

The misses only moved to the next wake-up, and the change was reverted. Of what remains, a quarter
is the write and the fsync, and a sixth is allocation, about three quarters of it inside etcd's Raft.
The lever is the number of entries: a longer pulse, or fewer shards.

One saving was kept. Raft sends each follower an empty append whenever the commit index moves, and
gets a reply. Those are dropped, which halves the messages; the next entry or heartbeat tells the same.

## As built

A node runs its waiting groups in a round, on one thread, and then makes one write to each peer and one
fdatasync, at most one a millisecond. More threads join a round that lasts over a millisecond. Five spare
segments are filled with zeros in advance, so that a sync need not go through the file system's journal.

The group that needs the oldest record
is checkpointed next, one at a time, evenly spread and past the page cache. That keeps the log near
the largest of 128 MB, 8 s of writes, and half the size of all checkpoints (up to all of it under
heavy load), and under an eighth of the disk.

For a member heard from in the last 90 s, a leader keeps up to 2 GB more, within a quarter of the
disk. A member further behind gets a snapshot, of which a node sends two and receives four at a
time. It holds all unconfirmed readings, and no more history than the receiver keeps. A group is not checkpointed while its snapshot is in transit, so a long one lets the log grow.

A 1 KB entry costs each replica 28 to 36 µs of CPU, and an 8 KB one 33 to 44, without the network
(`go test ./internal/replica -run - -bench Pulse`, on 4 cores of a shared AMD EPYC virtual machine).
