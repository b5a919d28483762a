# An appeal's hash of a frame outlasted its meter's erasure

**Found** by a model, in the [check of appeals](../runs/check-of-appeals.md).

**How it showed.** A `plain` frame had failed under wrong keys. After its meter's erasure, the shard's state still had a 64-bit hash of that frame and its station.

**Cause.** An appeal named no address, so no erasure could find it.

**Fix.** From level 6 it is saved with its address. After each erasure, and once in a term, a leader drops those at the addresses that have marks, and saves the buckets whole.

**Cost.** Each appeal takes 16 bytes more. Another meter's at such an address goes too, and its frame is then judged with its station's debt.

**Limit.** An appeal from before the upgrade was final has no address, and goes when the bucket has refilled.

**Test.** `TestAnErasedMetersAppealLeavesTheState` in `internal/core/shard`, which was the expected failure.
