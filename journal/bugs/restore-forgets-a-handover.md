# Erasing a former meter after a restore can take its heir's backlog

**Found** by a model, with the naive model of erasure. It was not run on real processes, and is open.

**What it takes.** Keys pass to another meter after the last backup, and the site is lost. The former meter is erased only after the restore, or its erasure is repeated by hand.

**How it showed.** The heir's frames that were heard between the handover and the erasure's time, or the new import if that is earlier, give no reading if they arrive after the erasure.

**Cause.** Nothing records a handover beside the backups, so the restored cluster takes the new import for it.

**What was tried.** The time of a repeated removal could stand for the handover. But the frames between a removal and the import are the former meter's, and would then escape its erasure. A record of each handover would make imports wait for the scheduler, and still leave manual backups.

A record was then tried in the model (`experiments/restores/recorded-handovers.patch`). The restore gives each shard the times, and the new import dates the handover by them. The model's random test still passed, in 100 runs.

| the heir's backlog, when it arrives after the erasure | with the record |
|---|---|
| A scheduled backup, the heir's import, and then the erasure | It is delivered, and the former meter's is withheld. |
| A scheduled backup, the erasure, and then the import | It is lost. The erasure would have to go by the record too, without knowing whether the import will be repeated. |
| A backup that was taken by hand | It is lost, since there is no record. |

It was left out, since it mends one order of three, and the patch lacks the larger part: a put's result that names the keys, the record on the shelf, and a section of the head that splits and erasures must heed.
No fix exists for a backup that was taken by hand, unless a table has one of the heir's readings. The backup, the commands and the frames are then just those of a handover that first happens at the new import, where the same frames must be erased.

`meters erase --at` with the time of the first import gives the right result, and the manual says so.

**Test.** `registry.TestAHandoverThatARestoreHasUndoneStillSparesTheHeirsBacklog`, which has the expected failure.
