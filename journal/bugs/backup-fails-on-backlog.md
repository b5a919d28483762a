# A large backlog made every backup fail

**Found** by a model that tested replication and storage on 94be405.

**How it showed.** With 1.2 million unconfirmed readings in a shard and a slow disk, `backup` ended with "the export of shard 0 has stalled", though no read had failed.

**Cause.** An export reads the backlog once to count its blocks, and sends nothing meanwhile. The node ended any export that had sent nothing for 30 s.

**Fix.** Each block that is read counts as progress, as does each chunk that is sent. Timing only the sends that are blocked, as was suggested, would have let a hung disk hold a backup for ever.

**Test.** `TestAnExportShowsProgressBeforeItWritesAnything`.
