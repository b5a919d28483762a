# After a second restore, a store could get a reading from before the first one twice

**Found** by a model that read the code, and confirmed with a test of the forwarder's filter. It takes two days, so it has run on real processes only [with that time cut to a second](../runs/check-of-forks-passes-and-passwords-0.7.md).

**What it takes.** The first restore has not read the store. A station answers it over two days after it began, because the cluster was opened late or the station was away. The cluster is then restored again, from a backup that precedes that answer.

**Cause.** The forwarder read back an earlier restore's gap only if that restore began within two days before the last one's backup. The shards count their two days from the opening, and stations answer for longer still.

**Fix.** It also reads back an older gap once it meets a reading in doubt that was heard by that gap's end, or whose time is uncertain. To count from the opening would have left the late station. To read every gap at once would cost each later restore 12 bytes for each of their readings.

**Cost.** After a second restore, one reading in doubt with an uncertain time makes the forwarder list all earlier gaps, and new readings wait for that. Each gap has its own 30 minutes.

**Tests.** `forward.TestAStoreGetsNoRepeatFromBeforeAnEarlierRestoreHoweverOldThatIs`, `TestAnOldRestoresGapIsNotReadBackWithoutNeed` and `TestAReadingWaitsWhileAnOldRestoresGapCannotBeRead`.
