# After a restore, a meter that joined while the backup ran could not be imported again

**Found** by a model, as a tester, by changing meters halfway through a backup.

**How it showed.** Meters join, and are imported, while the scheduler takes a backup. Nothing fails or is paused. After the restore of that backup, `restore` says of some "import it again". The import of the whole list then counts each of those as "left alone for a later session", and exits with 0, however often it is run. Their new sessions stay `ended`, so none of their later frames gives a reading, and the frames expire. In two runs that was 51 of 400 meters, and 32 of 350. With the same joins just after the backup, none was lost. Release 0.6 lost 39 of 350.

`cluster recovered` refuses if some such meter's old session is still current, and advises the import that does not help. It does not see a meter whose old session was already replaced in the backup. A backup of 27 million meters takes 35 s, so nearly every one has such joins.

**The promise.** docs/resend.md: each table and topic ends with every acknowledged reading. docs/backup.md, "Opening a recovered cluster", and the advice of `restore` itself.

**The cause.** The meter's home shard was copied before the join, and the new session's shard after it. `endUnlisted` in `internal/ops/backup/listings.go` ends that session "as if its put had come after the backup". But `Restoring.End` ends it as a removal does, which remembers its fingerprint. So `wasRemoved` holds for it, and `formers.stale` in `internal/core/registry/former.go` refuses it beside the meter's old session, as keys that may have leaked. A meter with no earlier session is not affected. By the code, `sync` is refused in the same way, and so is a pending session.

**The fix.** Such a session's row now only closes its counters, like the row of a session that only a table knows. It has no settings and no sign of a removal, so an import takes it for a new session. That is part of the restored shard's first state, so no log's rule changes.

**Test.** `TestASessionThatABackupHasTornIsPutAsANewOne`, and the script of this name.
