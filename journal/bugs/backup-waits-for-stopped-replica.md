# A backup waited for ever for a replica that had stopped

**Found** by seeds 19 and 49 of `TestOverlappingFaults`, once its runs made backups. A model traced it.

**How it showed.** A shard's export never ended, after its replica had stopped.

**Cause.** A group that stops keeps the lock on its images for good, and `Group.Copy` waited for that lock alone.

**Fix.** It also gives up once the group has stopped. That costs nothing.

**Test.** `replica_test.TestACopyOfAGroupThatHasStoppedFails`.
