# A restore succeeds although the table ends before the backup begins

**Who found it.** A tester, which was a model, showed it on real processes of db888d70.

**How it showed.** A promoted standby lacked commits from before the newest backup. `restore` exited with 0, and the table never got 734 to 864 of 2,600 readings.

**The cause.** Nothing compared a table's cursors with the oldest reading that the backup holds.

**The fix.** `checkReach` does, in each shard. The refusal names the backup before. The command does not take that one by itself, since a table that is out of use would then choose the oldest backup, which stations no longer cover.

**The cost.** A script that names a retired table is refused until it leaves that out.

**The test.** `TestARestoreRefusesATableThatEndsBeforeTheBackupBegins`.
