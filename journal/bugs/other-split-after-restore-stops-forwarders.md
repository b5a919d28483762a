# After a restore, a split of another shard stopped every reader

**Who found it.** A tester, which was a model, found it on real processes of 001dc447, while it tested the operator's tools.

**How it showed.** A cluster that had been restored before split shard 0, was restored again, and split shard 1. The children got the same numbers, and the forwarders' cursors for those were refused for good.

**The cause.** The [earlier fix](split-after-second-restore-stops-readers.md) gave a child its own parent's bases, but each shard has another salt.

**The fix.** A cursor of any era before that of a feed's first record means the feed's start, since its holder can have had none of the records. That replaces the earlier fix, and reading needs no new level for it.

**The test.** `shard.TestAChildTakesTheCursorOfOneThatAnEarlierRestoreHad`.
