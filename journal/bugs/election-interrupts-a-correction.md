# An election during a corrected list left first `plain` frames waiting

**Found** by a model, in the [check of appeals](../runs/check-of-appeals.md).

**How it showed.** Wrong keys had shut a station out. With an election between two puts of the right list, some of the 400 first frames went on waiting.

**Cause.** Only the leader's memory had the addresses to try again once the station was readmitted.

**Fix.** From level 6 two steps put those addresses and each readmission in the shard, and a new leader or a split's child goes on from there.

**Cost.** A head can grow by 5 bytes for each of 262,144 addresses.

**Test.** `TestACorrectedListIsDeliveredThoughItsPutsSpanAnElection` in `internal/core/shard`.
