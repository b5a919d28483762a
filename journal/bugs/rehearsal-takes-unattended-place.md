# A rehearsal took the place of the backups

**Found** by a model that checked the scheduled backups, and shown with two clusters of real processes.

**How it showed.** A rehearsal that was opened and given a scheduler before the live cluster's next backup took the label. The live cluster's backups and erasures then failed, and the rehearsal's backup passed for the newest.

**Cause.** The only sign that the old cluster still ran was a backup, which may be 12 hours away.

**Fix.** The scheduler writes `running.json` every 4 s while its cluster answers. A restored cluster waits until 12 s after its restore began, and writes nothing if that file is from after the restore. That costs a bucket 21,600 small writes a day.
A challenge that the old scheduler answers would need only reads, but a scheduler that restarted at that moment would lose the place. With the file, one answer at any time since the restore is enough.

**The rest.** If the live cluster's scheduler is stopped from the restore until the rehearsal's starts, the place is just what a real loss leaves. Asking the old nodes would not help, since a rehearsal is meant to be out of their reach.
So only the operator can tell, and now does so at the restore. A rehearsal gets no credential for a scheduler.

To demand `--replace` or `--rehearsal` would have broken every script of release 0.6 on the worst day. So with neither, a restore is a replacement if a new node has an old one's address, which the manual never allowed a rehearsal.
A restore to other addresses still works, and says that `backups setup` must follow if it is no rehearsal. That one step is the cost. A rehearsal in a closed copy of the network must say `--rehearsal`.

**Test.** `TestARehearsalLeavesThePlaceToALiveClusterBetweenItsBackups`, `TestARehearsalLeavesThePlaceToALiveClusterWithNoScheduler`, and `TestASchedulerThatOutlivesItsClusterDoesNotKeepThePlace` for a real loss.
