# The scheduler removed the last good backup without reading the newest back

**Found** by a model, as a tester of backups.

**How it showed.** The newest backup was damaged, and no other came for an hour. The good one before it was thinned out, so `restore` took the first of that hour.

**Cause.** The newest was read back only before a removal for age.

**Fix.** It is read back before any removal.

**Cost.** With the default interval, the newest backup is read three times an hour from the second hour on, where it was read once an hour from the second day on.

**Test.** `ops/backup`: `TestThinningSparesTheBackupBeforeARottenOne`.
