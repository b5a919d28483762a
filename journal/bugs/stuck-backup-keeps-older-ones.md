# One backup that could not be removed kept all older ones

**Found** by a model that read the scheduler, and shown in a package's test.

**Cause.** A round of expiry ended at its first failure, and goes from the newest to the oldest. So erased meters' keys stayed past their day in every older backup too.

**Fix.** The round goes on, and logs all its failures. The stuck backup counts as left, so the records of the erasures that it lacks stay.

**Test.** `ops/backup`: `TestABackupThatCannotBeRemovedKeepsNoOlderOne`.
