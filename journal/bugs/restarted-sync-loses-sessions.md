# A `sync` that was restarted in an outage lost the sessions that had come and gone

**Found** by a reading of the code, by a model, and then shown on real processes with a mock of ChirpStack.

**How it showed.** A meter joined three times while the cluster was down, and `sync` was restarted. The readings of its first two sessions never came, since the server had only the last.

**Cause.** The answers that waited for the cluster were in memory only.

**Fix.** Those that have waited for a second are appended to a file beside the state file, and so is the rest when `sync` stops. The next start stores them first. See `internal/ops/metersync/unstored.go`.

**Cost.** Session keys now reach the disk of `sync` during an outage. They are sealed with a key from the server's API key, which can read them at the server anyway.

**What remains.** A kill loses the last two seconds' answers, which matters only if such a device joins again before the restart. Joins that are over 48 hours old are not read back, since the cluster might have forgotten by then that their meter was erased.

**Tests.** `TestSessionsThatCameAndWentInAnOutageOutlastARestartOfSync` and `TestSavedJoinsAreReadInOrderWhateverBefallsTheirFile`.
