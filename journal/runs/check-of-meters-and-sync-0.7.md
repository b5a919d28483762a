# Check of the fixes to the commands on meters, and to `sync`

A model that wrote none of these fixes tested them together, on three real nodes, an agent and a stand-in for ChirpStack.

## Found

- [`sync` lowered a right counter](../bugs/stale-list-lowers-right-counter.md) to a server's stale one. This is fixed.
- [A mistyped AppSKey outlives its correction](../bugs/mistyped-key-outlives-correction.md) on a disabled device. This is open, with an expected failure and a way round it.
- The limits that the fixes had left open all show, and have four expected failures. That of `consumers skip` runs on real processes, and the others on shards in memory.

## What held

- **A random story** gave 48 meters wrong and stale lists, missed joins, disablings, changed AppSKeys, leaks and erasures. Between its steps came a split, kills, a wiped node and a restore, and every frame was then sent again.
  No reading was missing, repeated or garbled, and none came under leaked keys. The feeds were the same with each node down in turn.
  Two runs went to the end, with 1,152 and 1,992 frames. The second began on 0.6, ran beside it, took a node back to it, and was then made final. Three more held until a mistake in the script stopped them.
- A disabled device got its real keys back after a round had seen others.
- A removal between any two commands of a round leaves no keys behind. That is now `TestARoundKeepsNoKeysOfAMeterThatIsRemovedMeanwhile`.
- `consumers skip` passed two adjacent lost packs as one span.
- `experiments/shardlogs/run.sh` needed no change. This tree agreed with 0.6 on 6,653 logs, in 419,800 comparisons.
- The 23 earlier scripts that were run, on these commands and on `sync`, pass.

## The tests

Each new test of the commands on meters fails on its commit's parent, but for `TestAReplacedSessionKeepsAHeaderThatItsReadingsNeeded`. That guards against too much correction, and fails when the guard is taken out. The new tests of both sets of fixes pass under `-race`.

The two changed tests of `consumers skip` still demand every reading after the span that was passed, and that span can only be shorter than before. The registry's model and the counters' model only gained actions and checks.

## Not tried

Frames of version 2 and a full table of kinds on real processes, The Things Stack in the random story, partitions and pauses, and a restore from a backup that is older than a disabling.
One lead is from reading: a former AppSKey is chosen by a report's time even where that is only a guess.
