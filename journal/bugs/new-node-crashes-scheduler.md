# The scheduler crashed if a node was added as a backup began

**Found** by a model, as a tester of backups.

**How it showed.** `backups run` died of a nil pointer, so backups and erasures stopped until it was started again.

**Cause.** A backup takes up the newest topology of the nodes, but kept the connections of the older one. The new node had none.

**Fix.** It connects to the nodes of the topology that it copies by.

**Test.** `test/commands`: `TestABackupSucceedsThoughANodeIsAddedAsItBegins`.
