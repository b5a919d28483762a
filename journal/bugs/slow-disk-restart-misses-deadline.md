# A restart on a slow disk missed the deadline

**Found** by a model that tested the core on 03077ee7.

**How it showed.** One node was dead, and another, whose syncs took 0.99 s, was restarted. It listened only after 4.9 s, and verdicts came up to 11 s after its start. Nothing was lost.

**Cause.** A start synced four directories and the log's last file, one after another.

**Fix.** They run side by side, and all end before anything is written or deleted. The tester's slowest verdict then took 7.2 s.

**Cost.** A start that finds a half-written checkpoint makes one more sync, after it has deleted that.

**Test.** `TestAStartWaitsForOneSyncOfASlowDisk`.
