# `TestSplitShardsGiveWhatAnUnsplitOneGives` depended on timing

**Who found it.** A model saw its first seed fail while it changed the retries of kept frames, after 94be405.

**How it showed.** One report had different verdicts in the split and the unsplit shard. It passed 150 seeds on 001dc447, but with 250 ms between retries in place of 50, 4 of 60 failed.

**The cause.** A shard pauses after each retry, so a child may begin its next one sooner than the unsplit shard does. If a copy's hold of 4 s ends between the two, one shard explains the copy and the other gives it up. Both are right.

**The fix.** The test lengthens the pause after a request until no hold ends within 600 ms of it. It compares all that it did before, and those 60 seeds now pass with either pause.
