# A split that waited for a dead node held up every backup

**Who found it.** A model, as a tester of upgrades, by reading. A test on real processes then showed it.

**How it showed.** A node was killed just after `cluster split`. Neither the scheduler nor `reweave backup` stored anything until it was back. After an hour of that, a loss of the site would have lost readings.

**The cause.** A backup waited until no shard was marked as splitting, and a split waits for all its replicas.

**The fix.** That wait only saves work: a shard that has been sealed meanwhile ends the backup, and a restore goes on with the splits that its topology has. So a backup now waits only until no split has been done for 15 s.

**What remains.** If a shard has been sealed and its children can elect no leader, a backup still fails, as it does for any shard with none.

**The test.** `TestBackupsGoOnWhileASplitWaitsForADeadNode`.
