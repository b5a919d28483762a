# A meter that was imported during a backup could not be removed after a restore

**Found** by a model that tested the operator's tools on 94be405.

**How it showed.** After a restore, some meters had a live session that `meters remove` and `erase` did not end, and whose readings were still delivered.

**Cause.** A put lists a session in its meter's home shard, and then stores it in its own. Each shard is copied at its own moment, so the home could be from before the put and the other from after it.

**Fix.** `restore` ends each live session that its home does not list, and names the meter. The import that follows every restore brings it back, with its counters.
Listing it instead would have taken a second pass, since the home has been saved by then. One pass is enough to find them: only a home that was copied earlier can lack a listing.

**Cost.** Eight bytes of memory for about a quarter of the sessions.

**Test.** `TestMetersThatAreStoredDuringABackupCanBeRemovedAfterARestore`, which splices two backups.
