# A restore overlooked the rows of shards that had no cursor

**Who found it.** A tester, which was a model, found it on real processes of 67c6166e, with random backups, splits and restores.

**How it showed.** A restore undid a split, and the table's cursors were then deleted to accept a gap. A second restore succeeded, and 300 readings of the undone children were stored twice.

**The cause.** The restore asked the table only about the shards in its cursor table, and the new cursors were those of the running cluster.

**The fix.** It walks the primary key of the readings themselves, one step for each era of each shard.

**The test.** `forward.TestARestoreFindsTheRowsOfShardsThatHaveNoCursor`.
