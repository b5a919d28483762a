# Running groups in rounds

## The problem

Each group had a goroutine, and an entry woke one eight times over its three replicas. The groups were a quarter
of a node's CPU at 4,800 entries a second, and the service had to halve its total. Halving each group's wake-ups had
been tried, and gave nothing ([log-store.md](log-store.md)).

`perf` pointed at what the groups set off, more than at the groups. All get their work at the same moment, and the first to run
woke the log's writer and each link's. Those ran at once on another core, with one group's bytes, and again for the
rest: three or four syncs a pulse, and about eight writes to each peer. Each of those wakes a thread here and another there.

## What was chosen

- **One worker takes all waiting groups** (`internal/replica/scheduler.go`), and only then flushes the log and the links.
  Replies to stations' requests, and the reports that a node passes on, wait for a flush too.
- **More workers join a round after 1 ms**, and a round flushes after 2 ms regardless. A fixed set of loops would be simpler, but a
  machine may block, on a full disk for one, and would silence its neighbours' heartbeats. Under overload this becomes a worker for
  each group, as before. No timer watches a round, since timers wake threads too: the next message or tick notices a late one.
- **A leader's own entries start no sync.** Its peers' entries arrive within a millisecond, and all share one. If none do, the
  first reply starts it. Two followers commit without it anyway.
- All groups send their heartbeats on the same tick, the log's writer no longer sleeps after a sync unless work is waiting,
  and Raft is asked for news only after a call that could make some.

## Numbers

4b6d7cf against 7e1ef91, alternately. The last two rows are from a 32-core machine that ran nothing else
(`sim run --profile lean --scenario normal --meters 2000000 --cores-per-node 4 --rate 30000 --duration 12s`), and the rest from a busy one.

| measure | before | after |
|---|---|---|
| `BenchmarkPulse/1KB`, µs an entry over three replicas | 141, 129, 85 | 106, 108, 84 |
| `BenchmarkPulse/8KB` | 153, 165, 154 | 132, 121, 98 |
| Its syncs a second, at 200 pulses | 418 to 478 | 220 to 242 |
| Its median time to commit, 1 KB | 2.1 to 2.2 ms | 1.2 to 1.4 ms |
| Three nodes and the load on 4 cores, 4,000 packets a second, µs a report (the same change, on c70ec92) | 198, 204, 180 | 167, 168, 173 |
| Three nodes of 4 cores, 30,000 packets a second, µs a report | 45.7, 42.1, 38.5, 39.0 | 40.5, 38.5, 35.4, 36.4 |
| Its acknowledgement p99, ms | 42.5 to 43.9 | 43.7 to 45.3 |

So the service costs 7 to 11% less, pair by pair, and an acknowledgement waits about 1.4 ms longer: a round
does one group after another, where four cores did them at once. Outside the rows above, one more pair on a starved machine
gave 50.9 µs against 44.4 and 46.6.

## What is left

At 30,000 packets a second the workers are 21% of a node, of which 13 to 14 are the shard's own work. The log's writer is 3%, and
checkpoints 1%. So replication is about a tenth of a node, and no change to it can halve the total. The rest of its cost is spread over
etcd's Raft, mostly as allocation and cache misses.

| idea | why not |
|---|---|
| No heartbeats while entries flow | They are an eighth of the messages, and tell followers of the last commit, which consumers wait for |
| A follower applies after its sync has begun, not before | It should save about 0.6 ms of a commit and no CPU. Not built |
| A fast path round etcd's Raft | About 3% of a node, for a second implementation of the part that must be right |

## Past the limit

At 900,000 reports a second offered, a node had given up its shards for a "slow disk". A sync is timed from the goroutine, so it
includes the wait for a core, and handing over only overloads the other two. A leader's disk is not even needed while both
followers are sound. A busy node now counts its disk as slow only above a second a sync.

Three alternating pairs of 21 s, at about 950,000 reports a second offered to three nodes of 4 cores. The later commit has other
changes than these. Figures are thousands acknowledged a second, in the 3 s intervals after the first.

| pair | 4b6d7cf | eee81f7 |
|---|---|---|
| 1, on a host short of CPU | 528 to 921; a node gave up its shards | 511 to 866 |
| 2 | 825 to 959 | 827 to 919 |
| 3 | 923 to 1,001 | 864 to 954 |

No node gave up its shards on the later commit, and no verdict took over 8.6 s on either. But throughput is level only while the host is, and
the later commit took about 3% fewer in the two quiet pairs. I did not find out why. An earlier set of runs, on a host far shorter of CPU,
swung from 165,000 to 853,000 and showed nothing.
