# Splitting the shard

## The problem

`core/shard` was one package of 65 files and 10,171 lines. `State` had 145 methods and `Leader` 95, and any of them could touch any field. Three ways to lose an acknowledged frame lay there, and a
harsher simulation soon found three more. Each was a rule that one mechanism kept and its neighbour did not know of.

Two things made a split hard. The last release must be able to apply every entry, and read every checkpoint, until an upgrade is final, so the old rules are live code and not only history. And one row
of 87 bytes holds a session's keys, counters and statistics, so that a reading costs one visit to memory.

## The options

| question | options | choice |
|---|---|---|
| Who owns the row? | A table for each package, joined again for old images. Or one row, with an owner for each field | One row. Three tables would cost a reading two more cache misses, and the old image would need a second writer. `record.Session` has the diagram, with the owners |
| How is the leader kept from writing? | An interface. Or a `View` struct that each store embeds | The struct. Look-ups return iterators, which through an interface are not inlined, and escape to the heap. The leader's package cannot name a store, and a test says so |
| Which way does the import go? | `leader` imports `shard`. Or `shard` builds the view and imports `leader` | The second. The leader then never sees `State` at all |
| Where do old rules go? | A second, frozen state machine. Or a `legacy.go` in each package, which only other such files may call | The files. A second machine would repeat most of the first, since the levels share nearly all their rules and every table |
| Do rows still move? | Give sessions lasting identities, and delete the moves. Or keep them | Kept. Logs of the second level have such commands, and must be applied for ever, so nothing could be deleted |
| One compressor for the log and the feeds? | | Not tried. The second level's log must be written as it is until an upgrade is final, so a second format would only be added |

## How it was checked

`experiments/shardlogs` has each tree's whole test suite write its logs, at the first and second levels. The last release replays each, with checkpoints and restarts on the way, and hashes every feed, archive, image,
checkpoint and table file. The new code must give the same hashes. In the last run it did for 1,308 logs of the old leader and 1,437 of the new one, at 172,000 points.

The only differences in earlier runs were in logs that no cluster can have. After an entry that both refuse, the old code had already moved its clock. And a test had put the profile `full` into a shard of the second level, which the registry refuses.
Twelve logs, chosen for their coverage, are golden files now. The third level's rules changed in the same step, so it was checked by models and by the simulation, and not by comparison.

## What it gave

| | before | after |
|---|---|---|
| Lines that are not tests | 10,171 in 1 package | 13,545 in 15 |
| The largest package | 10,171 | 2,814 |
| The most methods on one type | 145 | 40 |

**It is not shorter.** A guess was that merging the counter mechanisms would pay for the rest. But the second level's rules had to stay, each exported name needs its comment, each file its imports, and the `Check` methods are new.
The figures are from the end of the split. The second also has about 500 lines of other work: profiles, fingerprints and suspension.

The first split was 5% slower in the leader and 17% slower in hearing of an entry, which only a benchmark showed: see [applying-an-entry](applying-an-entry.md).
