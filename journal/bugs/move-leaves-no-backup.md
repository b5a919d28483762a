# The manual's steps for moving the backups could leave none

**Found** by a model, as a tester.

**How it showed.** The new bucket's name was in the host, so files could be written and not listed. `backups setup` succeeded, the old files were deleted, and `restore` found nothing.

**Cause.** `setup` only read and wrote the label, and the steps did not wait for a first backup.

**Fix.** `setup` writes, lists, reads and deletes a small file, and lists unfinished uploads, before it changes the cluster. The steps wait for a backup in the new place.

**Test.** `ops/backup`: `TestSetupRefusesAPlaceInWhichTheSchedulerCouldNotWork`.
