# A consumer that a restore had lost was not told what it missed in a shard that was split

**Who found it.** The model that mended `split-shard-holds-nothing`, with a unit test.

**How it showed.** A name that was registered after the hold was told of no missed readings in a shard that had been sealed before the backup.

**The cause.** A shard counts them from its first fork, and a sealed one has none.

**The fix.** From level 6 on, `restore` notes where a sealed shard's hold begins, and the count starts there. A shard that was sealed at an earlier level may have stayed at it, and then notes nothing.

**The cost.** Eight bytes in such a shard's head.

**The test.** `TestANameThatComesAfterASplitShardsHoldIsToldWhatItMissed`.
