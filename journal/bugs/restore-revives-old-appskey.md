# A restore brought back an old AppSKey

**Who found it.** A model, testing the clients and connectors on 8a898b7b.

**How it showed.** Ten meters got a new AppSKey after the backup, and delivered rightly. After the restore the stations sent their spools before `sync` had run, and the table got ten rows of garbage.

**The cause.** A restore took only counters from the table or topic, though each later reading there names its key.

**The fix.** A restore compares each later reading's fingerprint with the backup's key. If they differ, it suspends the session, as `sync` would, and names the meter. Its frames are kept, and are delivered once it is imported again. `--kafka` needs 4 more bytes of temporary disk for each reading.

**What remains.** If the table has no reading under the new key, or the restore has no table, the old key is used. No fix exists for that: the backup, the table and the frames are then what a meter with an unchanged key and other payloads would have left. Holding all deliveries until the next import would turn every restore into an outage that loses frames once the room for kept frames is full. `meters correct` mends the readings. A cluster at level 2 cannot suspend, so there the meter is only named.

**The test.** `TestARestoreSuspendsASessionWhoseAppSKeyHasChangedSince` in `internal/core/shard`, with the expected failure beside it, and `TestARestoreNamesTheMetersThatTheStoreHasUnderAnotherAppSKey` in `internal/forward`.

**Fixed later.** The cluster now stays [shut until it is told](../shut-until-told.md), so the frames wait at the stations. The expected failure asked a shard to know the change by itself. `TestARestoredClusterDecryptsNothingWithAKeyThatHasChangedSinceItsBackup` replaces it, on real processes.
