# A suspended second pass could give an erased reading to its keys' next holder

**Found** by a model's property test of [handovers' epochs](../erasure-epochs.md). It was a known issue of release 0.6.

**How it showed.** A machine was suspended in a search until over three days after a meter's removal, while its erasure was still listed. The frame was then delivered to another meter with the same keys.

**Cause.** Only the former meter's ended row tied its erasure to the heir's session. That row goes after three days, and the marks took over only once the erasure was forgotten.

**Fix.** An old searched frame is left to the marks if it may precede an erasure. That came with 24974672. [The design](../dated-erasures.md) says why the rows are not kept for longer instead.

**What remains.** Nothing ties a meter to its keys if it is erased over three days after its removal, which is [`removal-hides-reports-from-erasure`](removal-hides-reports-from-erasure.md).

**Test.** `shard.TestASuspendedSecondPassGivesAnErasedFrameToNoHeir`, which had the expected failure.
