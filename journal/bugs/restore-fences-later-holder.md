# After a restore, a forwarder was fenced though no other had begun

**Found** by a tester, which was a model, on ca0658d6, and left as a lead.

**How it showed.** A forwarder that had been restarted since the backup exited with "another holder has taken the subscription".

**Cause.** Eight stagings at level 4 did not give that error: with a witness, a split before or after the backup, a backlog, a frozen forwarder and a second restore. It showed at once with a backup of level 3.
A restore keeps its backup's level, and a shard takes back a later holder only [from level 4 on](holder-ends-after-loss.md).

**Fix.** A restore gives a cluster of at least level 4, which is the lowest that this release serves. A cluster also [leaves the lower levels by itself](../leaving-old-levels.md), but a holder could resume before it had.

**Test.** `TestAHolderThatBeganAfterTheStoredBackupResumes`, for the backup of every release, passes with either of those. `TestARestoreBeginsAtALevelThatTakesLaterHoldersBack` checks the first.
