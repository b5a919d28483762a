# The check of the fixes of restores

A model that had written none of them checked 55eab037, cf075c01, f6db484c, aab2dcee, 6fce38c5, d872387f, 3f79199d and c5954b24.

## What did not hold

- A restore to new addresses without `--replace` noted no era, and said nothing of that. So a plan from release 0.6 still had [the loading job's bug](../bugs/second-restore-stops-loading-job.md). Now only `--rehearsal` leaves the note out.
- The note had given two restores different eras in three tests of `test/commands` and in one script, which were written for the same era. They have it again.
- The reader of `sim run` did not set `InDoubt`. By the code, it would have stopped in a restored cluster once it went on from cursors. It now sets it, which no test covers.
- The test of an AppSKey that changed after a backup was out of date, since such a frame now waits for the time of the change. It checks that wait, gives the time, and then demands the same payload as before.
- An older race [stopped both forwarders after a second restore](../bugs/early-batch-renames-a-cursor.md). With its fix, the two tests passed six times each on a busy machine.

## What held

- The tests of cf075c01, c5954b24 and aab2dcee fail with their fixes taken out.
- `backup-within-a-split` restores a backup that was taken while splits waited, after the lost cluster had finished them. Two tables each had all 2,262 readings once, and the restore had read only one of them.
- `notes-in-a-bucket` restores from SeaweedFS for each purpose, and with a key that can only read.
- By the code, expiry removes a backup whose manifest it cannot fetch only once a newer one with no holes has been read back. It keeps the erasures' records for it.
- `tail`, `meters correct` and the forwarders of tables and topics all set `InDoubt`. The other forwarders subscribe, and the network server's only asks for the feeds' ends.
- The whole tests of the shard's packages, the registry, the backups, the admin server and the client passed, as did 19 earlier scripts about restores, erasures and rehearsals.
- The tests of a resent frame's AppSKey, of rehearsals and of readers after a restore are as strict as before.

## What remains

- A Go program without `InDoubt` that began after a restore gets `ErrInDoubt` if it is restarted among the readings in doubt, although it cannot have had them. Its cursors do not say when it began. It loses nothing, and the manual says so.
- The longer wait in the overlap tests still shows the listed harm. With the old 2 s, two damaged survivors among five did not go on within 10 s of being forced. Whether a real `accept-loss` so soon after a loss must be repeated was not tried.
- No program of release 0.6 was run beside these fixes.
