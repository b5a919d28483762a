# A split waited for ever in a restored cluster that was shut

**Who found it.** A model, as a tester of the fix of `resent-plain-not-repaired`, which caused it. No release has it.

**How it showed.** A restored cluster had kept frames, as it has after any repair that a table lacks. `cluster split` printed its first line, and then nothing until the cluster was opened.

**The cause.** A shard that was shut did none of its work on kept frames, and sorting them for a split is part of that. It also went on telling its node that it was behind with them.

**The fix.** Such a shard sorts its frames when a split asks, and is otherwise idle.

**The cost.** None is known.

**The test.** `TestAShutShardSortsItsKeptFramesForASplit`.
