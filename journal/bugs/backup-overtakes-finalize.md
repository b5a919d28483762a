# The backup that follows `cluster finalize` can be of level 5 in name only

**Who found it.** A tester, which was a model, showed it on real processes of db888d70.

**How it showed.** With slow disks, a backup was taken as soon as `finalize` returned. Its restore asked the stations for nothing, and a table lacked 162 readings.

**The cause.** Each shard takes up a level by its own log, after the metadata group. `restore` went by each shard's own.

**The fix.** `restore` first raises each live shard to the level of the backup's topology, as its first leader would have. Making an export wait would not have mended the backups that exist.

**The cost.** None is known.

**The test.** `TestAShardThatWasCopiedBeforeItTookUpItsLevelRecalls`.
