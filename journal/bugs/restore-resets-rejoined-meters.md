# After a restore, a meter that had joined twice since the backup became `plain`, and delivered nothing more

**Who found it.** A tester, which was a model, showed it on real processes of db888d70.

**How it showed.** The meter joined after the backup, a table had a reading of that session, and it joined once more before the import. Every command succeeded, but both new sessions were `plain`, and none of 60 later readings came.

**The cause.** `restore` gives a session that only a table knows an ended row, to close its counters. The registry took that row for a session that the meter had had, and passed its blank settings on. A list with two later sessions did the same with no pending one.

**The fix.** A shard describes no such row, so the registry takes the session for a new one, as the lost cluster did. Only the answer to a query changes, so it holds at every level.

**What else was considered.** The registry could pass over rows with no settings, but it reads them in four places, and cannot tell them from a `plain` meter's.

**The cost.** None is known.

**The test.** `TestASessionThatOnlyATableKnowsIsPutAsANewOne`, and the script of this name.
