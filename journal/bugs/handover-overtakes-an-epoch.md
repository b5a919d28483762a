# A handover of keys beside another call could give an erased reading to their next holder

**Found** by a model, which tested [handovers' epochs](../erasure-epochs.md). It was a known issue of release 0.6, and was shown only on the shards' rig.

**How it showed.** Keys passed on while an erasure or another handover had reached only some shards. A report of the former meter, with a damaged address, counted as the heir's. After the former meter's erasure, a search or a second pass still gave that reading to the heir.

**Cause.** The other call ended an epoch in the report's shard before the handover, and in the keys' shard after it. By its epoch, the report then followed the handover.

**Fix.** If its epoch puts a frame up to 10 s after a handover, its time of day decides. The handover is dated by the earliest clock, so no constant error costs the heir a reading. That came with 24974672. [The design](../dated-erasures.md) has the costs.

**Test.** `shard.TestAnErasureCoversAReportFromBeforeAHandoverThatOverlapsAnotherCall`, which had the expected failure.
