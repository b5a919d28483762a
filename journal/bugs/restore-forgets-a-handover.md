# Erasing a former meter after a restore can take its heir's backlog

**Found** by a model, with the naive model of erasure. It was not run on real processes, and is open.

**What it takes.** Keys pass to another meter after the last backup, and the site is lost. The former meter is erased only after the restore, or its erasure is repeated by hand.

**How it showed.** The heir's frames that were heard between the handover and the erasure's time, or the new import if that is earlier, give no reading if they arrive after the erasure.

**Cause.** Nothing records a handover beside the backups, so the restored cluster takes the new import for it.

**What was tried.** The time of a repeated removal could stand for the handover. But the frames between a removal and the import are the former meter's, and would then escape its erasure. A record of each handover would make imports wait for the scheduler, and still leave manual backups.
`meters erase --at` with the time of the first import gives the right result, and the manual says so.

**Test.** `registry.TestAHandoverThatARestoreHasUndoneStillSparesTheHeirsBacklog`, which has the expected failure.
