# An erased meter stays in the last good backup

**Found** by a model that compared the manual with the code. Another confirmed it with a test of the scheduler's expiry.

**How it shows.** The only backup is three days old, and a meter was erased two days ago. The scheduler keeps that backup, although docs/meters.md says that scheduled ones expire within a day.
While the scheduler is stopped, nothing removes any backup. A restore repeats the erasure in either case.

**Cause.** `expiry` never removes the last good backup.

**Why no fix exists.** To remove it would delete what may be the last copy of every other meter's keys and readings. The scheduler cannot take one meter out of it either, since it cannot decrypt backups.

**Test.** `internal/ops/backup`: `TestNoBackupOutlastsAnErasureByADay` is expected to fail.
