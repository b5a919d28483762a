# A subscription that began after a backup got its readings again

**Found** by a model that tested the clients on 94be405.

**How it showed.** A subscription first ran after a backup, and confirmed the 3,000 readings that it held. After a restore it got them all again, with no label, and none in doubt.

**Cause.** A restore assumed that every name in the backup had been sent everything. A later name was new to the restored cluster, and began as never sent.

**Fix.** From level 4, a name that is new to a shard counts as having been sent all from before its last restore or accepted loss, which can lose a registration too. A subscription finds those in doubt.
Going by the last fork alone missed sealed shards, which never fork, so a checkpoint also has the position of the last restore.

**Cost.** A name that is truly new must replay those readings too. The PostgreSQL and Kafka forwarders go by what is confirmed, and get them as before.

**Test.** `TestANameThatIsNewToARestoredShardHasTheBackupInDoubt`.
