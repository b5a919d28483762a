# Traces and listings without their shared bits

## The problem

A node of the main job peaks at 6.5 GB, against a goal of 4.5. A heap profile of 520023fa, in a storm with 13.5M water meters, had 3.13 GB alive. Of that, 0.28 GB does not grow with the fleet, and the rest is 211 bytes a session:

| row | trace | index of senders | listing | two indexes | digest | ledger | marks of changes, and unused room |
|---|---|---|---|---|---|---|---|
| 87 | 65 | 18 | 16 | 10 | 8 | 4 | 3 |

At 27M that makes 6.0 GB, so garbage and the collector's room are only 0.5. The goal leaves 138 bytes a session. [Keepers](keepers.md) come nearest to that, and cannot be the default.
Only the listing is cold. Every reading changes the row, the trace, the digest and the index of senders.

## The options

| option | result |
|---|---|
| Tables off Go's heap | Not built. It could save part of the 0.5 GB and none of the 6.0, and a slice that outlived its table would crash a node |
| Listings on disk | [Measured earlier](twenty-four-nodes.md#listings-stay-in-memory). It saves 17 to 22 bytes, and puts the disk in the way of `Apply` or of every import |
| Traces on only two replicas | Not built. It saves 28 bytes, but replicas would differ, and a snapshot from the third would cost a shard its history |
| `table.Sparse`, with a code for each table | Not built. A code would have to know the meters' layouts, and its small pages are what [the meter table](meter-table.md) gave up |
| Pack the sessions' rows too | Not built. It would save about 18 bytes once their windows have filled. But the leader holds 128 rows at a time, and surveys read them all |
| **For each chunk of 131,072 rows, keep only the bits that vary** | Chosen, for traces and listings. It is `table.Packed` |

A sample of about 4,096 rows says which bits vary. A bit is dropped if the rows that differ in it take less room whole than that bit would in all of them, and those rows are kept whole beside the chunk.
So every row has a slot of one size, in one large array, and costs one visit to memory as before. A chunk is packed afresh when an eighth of its rows no longer fit, or after four changes of each.
That takes 10 ms, and a table does at most one chunk a second. Nothing stored or sent has changed, so it needs no level.

The limit was first a thirty-second. In a storm that brought meters their third readings, every change spilled, and packing took 2.3% of a node's CPU. An eighth makes that four times rarer, and costs a settled trace about a byte.

| `BenchmarkPackedRow`, 65 bytes | read | change | pack a chunk |
|---|---|---|---|
| Six shifts and masks for each word, in Go | 99 ns | 221 ns | 28 ms |
| `PEXT` and `PDEP`, where they are fast | 34 ns | 78 ns | 10 ms |

## What it saves

`BenchmarkTraceMemory` in `internal/lab/sim` gives these bytes for a trace that takes 65 whole. The files repeat a few devices, which flatters them.

| readings | after 2 | after 24 |
|---|---|---|
| `water` | 42 | 47 |
| `gas`, of 24 bytes | 29 | 30 |
| `water` and `gas`, mixed | 52 | 54 |
| Real totals in a water meter's layout, hourly and every six hours | 40, 42 | 44, 46 |
| A real indoor sensor, of 32 bytes | 19 | 20 |
| `random` | 65 | 65 |

A listing takes about 10 bytes for 16 if EUIs are consecutive, as the simulator's are. With five random bytes in each it would take 13. The main job's meters are new, so it shows about 5 bytes more of a gain than an old fleet gets.

In one run each with 13.5M water meters, and the first limit, the live heap fell from 3.13 to 2.69 GB, and the peak from 4.31 to 3.87.

These are three pairs in turn, of 520023fa and of that commit with only this change. They had 2M `full` water meters, a storm of 10,000 packets a second for 15 s, three nodes of 2 cores and a kill. The machine was overloaded, and every audit clean.

| seeds 4321 to 4323 | before | after |
|---|---|---|
| Resident in the storm, MB | 1,144, 1,022, 1,026 | 957, 965, 963 |
| Peak, MB | 1,821, 1,825, 1,818 | 1,766, 1,780, 1,754 |
| CPU for a report, µs | 56.6, 55.6, 58.3 | **62.3, 56.6, 59.6** |
| Failover, ms | 258, 346, 341 | **354, 376, 358** |
| Recovered, % | 99.11, 99.15, 99.11 | 99.08, 99.14, 99.13 |

## What it costs

- **CPU.** All three pairs show a loss, of 2% in two and 10% in one. A profile puts about 1% in packing and unpacking, and the rest was not traced. Nor were the longer failovers.
- **Memory comes later.** An empty trace takes 4 bytes, so a fleet grows as its first readings come. The guards against a full memory count every trace as whole, or an import could pass what fits. They first counted only the traces with no reading, which was up to 24 bytes a session too little.
- **A split needs more.** Its children cannot take over the parent's packed chunks. In one run each of `BenchmarkSplit` it took 263 MB more at its peak, where it took 89, and paused for 781 ms against 737.
- **A start packs each shard after it has loaded it.** By the figures above that is 0.2 s for a shard of 2.25M sessions.
- **A row that has been read lasts only until the next.** So the leader copies a trace before it predicts from it.

## What remains

About 180 bytes a session, of which the keys, the session's id, the digest and the index of senders are 66 that no packing shrinks. The goal is missed.
