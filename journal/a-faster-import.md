# A faster import

## The problem

Release 0.7 imported 27M meters in 61 s on three nodes of 4 cores, which is 27 µs of those cores for each meter. It wrote 1,000 bytes for each, and a study on 24 machines had counted 7,500.
[The table](where-the-time-goes.md#an-import) has the limit, and where the time goes now.

The profile was flat, and no function had over 6%. A new meter paid for everything that a known one might need:

| for each new meter | share of the nodes' CPU |
|---|---|
| `put` on three replicas, with a dozen steps that did nothing for it | 28% |
| The registry: six maps, and three listings of every meter | 10% |
| Decoding and resetting its messages on each replica, and encoding them | 10% |
| `enrol` and those listings in the shards | 10% |
| The leader's map of the meters that calls have changed | 3% |
| Fresh pages, their collapse into huge ones, and tables that grew in steps (partly in the rows above) | 15% |

## What was built

Each row is one run of 5M meters on three nodes of one core, on a busy machine, and has the rows above it too.

| | µs of CPU a meter | s |
|---|---|---|
| Release 0.7 | 22.6 | 45.4 |
| Before these changes | 24.0 | 48.1 |
| Packed commands, sessions that are alone, and lists in the leader's order | 16.9 | 34.7 |
| The short way in the shard, roomy indexes, and compressed checkpoints | 12.6 | 27.2 |

- **Packed commands.** From level 7, a command's list of meters travels as steps between EUIs, raw keys, and settings that are spelt out once. That is 40 bytes in place of about 80. `Borrow` turns it back into the same messages, in memory that is used again, so no rule of a shard has a second form.
- **Sessions that are alone.** A home says with `enrol` whether a session is its meter's only one. Such a one skips the steps that compare a meter's sessions, and so does one that is imported again. The last listing cannot simply go: another call may have enrolled a second session meanwhile, and marked this one before it was stored. So `check_alone` asks which are no longer alone. A call of new meters has four rounds.
- **The short way.** `putNewcomer` takes only the steps of `putOne` that do anything for an address and key with no past. A property test gives both ways the same commands, and compares the states byte for byte. With the roomy indexes it took `BenchmarkImport` from 2,190 to 1,570 ns, and slots for a new page of horizons to 1,340.
- **Roomy indexes.** An index grew by 1.4 times, so each row was entered three times more. In a rush it now grows by 2.4, and shrinks once the table is calm. That halved the time of indexing, from 320 to 110 ns in the benchmark. It costs about 10 core-seconds after an import of 27M, and with whole chunks 0.3 GB of a node's peak.
- **Repeats side by side.** See below.

Tables are not sized once from a count that the caller gives. What that could still save is the indexing above, about 3% of the CPU.

## The idle quarter

The nodes were idle for 26% of an import, both before and after the changes above. My first guess was that too few calls were in flight, since each waits for the slowest shard. With 13M meters, 12, 24 and 48 calls left them idle for 27%, 26% and 32%. Neither a pulse of 5 ms nor a disk in memory changed much.

A log of each call's start showed one cause. A change of leader voids every ticket in flight, and each repeat then [ran alone](registry.md#calls-that-come-late), with all other calls held back. So one change cost as many half-idle turns as there were calls, and more calls made it worse. A new cluster moves its leaders just as such an import begins.
A call now runs alone only from its fourth repeat. On three single cores, the idle share fell from 24% to 14%, of which the loader itself takes about 4.

**That was not the cause at full size.** With 27M meters on nodes of 4 cores, they are still idle for 26%, and I did not find why. The runs with more calls were spoilt by the lone repeats, and so should be made again.
My next guess is that one shard's pause for its index or for packing holds up all twelve calls, which are only 0.25 s of work. Without that quarter, the import would take 0.36 of 0.7's time.

## The bytes

**What reaches the disk does not grow with the duration, so checkpoints of whole tables were not the cause.** The study read `write_bytes` in `/proc/PID/io`. That counts a whole folio of the page cache each time that the log touches one, so it grows with the number of syncs, and so with the duration.

These are single runs of 3M meters, on three nodes that had a loop device to themselves. Each figure is for one meter, on all replicas.

| | the import took, s | bytes by the device's counter | bytes by `write_bytes` |
|---|---|---|---|
| Release 0.7 | 29 | 1,581 | 2,702 |
| The same, slowed down | 120 | 1,592 | 4,264 |
| Packed commands and compressed rows | 19 | 617 | 1,268 |
| The same, slowed down | 120 | 661 | 3,202 |
| With no zeros in the log's new files either | 15 | 367 | 351 |
| The same, slowed down | 60 | 377 | 354 |

What 0.7 really wrote was the log, at about 130 bytes a meter on each replica, and the tables at 180, most of which were zeros. The log now takes about 60. New rows now go through the columns that changes already used, and take 61. That costs 360 to 500 ns a meter, against 340. A table is left plain if it has at most 512 new rows, and at level 6, whose files must keep their bytes.

The log's new files were filled with zeros before their first use, which makes small syncs cheaper, and doubled the log's first lap. That now waits while an import runs. Those large writes had also made the large folios, so the two counters now agree.
A shard's tables are still copied whole each time that it doubles, until it has 131,072 sessions, since its digests then get narrower. 1M meters took 297 bytes each, with much still to be checkpointed. A fleet so small that a few megabytes count takes more. Nothing larger than 27M was run.

## The order of calls

The leader remembered each changed meter in a map, at a cache miss each. It now keeps a long command's sorted EUIs as a list, and compares only those of later calls whose ranges overlap. [An earlier design](registry.md#calls-that-come-late) of that kind had taken 29% of a node with sixteen importers, which I noticed only after building this one. So a generation goes back to the map once a command meets over 16 such lists.

## The operator's commands

- **`meters import`** read its file twice on one core. One goroutine now splits the rows, others parse them, and the sorts run on all cores. With short ways for `0x` and for ASCII ids, `BenchmarkList` went from 2,280 to 470 ns for the check, and from 1,430 to 320 for the second reading, on 3 cores.
- **Labels** spill to the cold archive every second of an import, and each spill made all puts in flight stale. A put now ignores an archive that has nothing but labels. That was not timed by itself.
- **`restore`** saved each shard three times before it read the next. Two are now saved while a third is read, which takes three shards' memory in place of one.
- **`backup`** compresses on up to four cores. It still copies one shard at a time, since a restore relies on their order to mend puts that the backup tore.
- **Backups and snapshots** draw on [the node's spare time](../internal/base/sparetime) as they are sent. A snapshot does not wait if its group has no majority without the receiver, since live reports then wait for it. The receiver is held back only by the sender.

`IMPORT_FLAGS='--operate --ids' benchmarks/run.sh import` times them, in seconds. Every meter had an external id and no reading. At 1M, three nodes and the command shared 3 cores of a busy machine: 0.7 had one run, and the new code three, the last of which followed a small saving in the export.
At 27M the nodes had 4 cores each of an idle machine, in one run. The figures of 0.7 there are [older ones](tools-at-27-million.md), of a busier machine, and so are no fair comparison.

| | 1M: 0.7 | 1M: now | 27M: 0.7 | 27M: now | its limit at 27M |
|---|---|---|---|---|---|
| `meters import` | 18.3 | 10.3 to 12.4 | 254, in 2.7 GB | 105, in 1.7 GB | 4 |
| `meters export` | 2.1 | 3.1 to 4.1 | 50 | 43 | 3 |
| `backup` | 2.8 | 2.2 to 2.5 | 62 | 20 | 2 |
| `restore` | 4.7 | 3.5 to 3.7 | 66 | Cut off by the run's time limit | 2 |
| A rebuild | 2.0 | 4.0 to 5.6 | 23 | Not run | 2 |

The limits are rough, and take [the measured machine](where-the-time-goes.md#release-08): 1.05 ns for a byte over a link, and 3 GB/s to the disk. An import reads 2.9 GB of text, and writes 5 GB. An export sends about as much text through one process. A meter with its id has 60 bytes that no compression removes, which a backup and a rebuild move once, and a restore writes three times.

Two of them got slower at 1M. **An export** now asks for each page's labels apart, and the nodes read those from the archive until they have indexed them: 6 s of their CPU in place of 2.3. At 27M the nodes took 228 s, which makes it the next gap to mend after the import's ids.
**A rebuild** just after a small import replays the log, which is now short enough to be kept whole. That takes 4 µs a meter, about three times a snapshot's cost. A node keeps about 0.6 GB of log, so this ends at a few million meters.

Ids still triple the nodes' CPU in an import, to 28 µs a meter. Each is three records of the cold archive, and adds three rounds.

## Left

- A first reading got no cheaper by these changes. In a short profile of the earlier readings, no function of `table` or `sessions` that serves them had over 2%.
- Every replica hashes each session's id, and the node that takes the call does so too: 4% of the CPU. To send it would add 24 bytes a meter.
- The node that takes a call decodes and packs each meter, for 9% of the CPU. A packed form in the public API would spare that.

## The idle quarter again

**It is still there, and an import still takes half of 0.7's time.** Three runs in turn took 29.3, 28.2 and 28.3 s, against 55.6, 55.0 and 51.3. The nodes used 9.5 to 10.0 µs a meter, and wrote 355 bytes for each.

I sampled each node's threads every 15 ms. For 60% of the time over four are runnable, and for 6% none is, with the rest spread evenly between. So the work comes in waves. All three nodes are equally idle, and the loader uses 0.45 cores. Each row is a single run.

| guess | test | cores in use, of 4 |
|---|---|---|
| | 16M meters, with two clusters on the machine | 3.0 |
| Too few calls. A node worked on at most six, which had spoilt the earlier trials too | 24, 36 and 48 calls, with that limit raised | 2.9 to 3.3 |
| Collapsing huge pages holds the lock on the memory map | None are collapsed | 2.8 |
| | 27M meters, with up to 48 calls from here on | 3.0 |
| A round gets more workers only when a group is woken, and nothing is during a long turn | Help comes at once after a turn of 4 ms | 2.95 and 3.1 |
| Too few threads | And always the most | 3.0 |
| The lock again | And no hurried collapsing | 3.1 |
| The disk | The nodes' files in memory | 3.1 |

Only the change to the workers was kept, for 3% at best. More calls gave nothing at full size, and are in [experiments/importwindow](../experiments/importwindow/window.patch). On single cores, leaders changed only at the start, and growing the indexes took 2.4% of the CPU, in turns of up to 0.3 s that all shards have together.
What remains to try is a trace of one call across the three nodes. Without any idle time, the import would take 0.39 of 0.7's.

## The two that got slower

| 1M meters with ids, on three nodes of one core, s | 0.7, as above | before | now |
|---|---|---|---|
| `meters export` | 2.1 | 3.2 | 2.2 |
| A rebuild | 2.0 | 4.0 to 5.6, as above | 2.1, 2.3 |

An export asked each node in turn for labels, so all three replicas of a shard indexed theirs. It now asks the leaders, for twelve shards at once. And a node whose log falls idle after an import checkpoints it, so a rebuild gets snapshots.
`restore` and a rebuild have still not been timed at 27M.
