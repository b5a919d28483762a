# A late erasure, or one after a split or an outage, took reports of its keys' next holder

**Found** by a model, which tested [handovers' epochs](../erasure-epochs.md). It was a known issue of release 0.6.

**How it showed.** Keys passed on, and the former meter was erased after their shard's split, or over three days later. A second pass then skipped the heir's damaged reports. After an outage of the whole shard, the erasure also took the heir's backlog from just after the handover.

**Cause.** A sealed shard has no sessions to tell of a handover, and a live one forgot its entry. The erasure's mark was dated back to the handover by the shard's clock, which stands still in an outage.

**Fix.** A handover's row has its time of day. The shard with the meter's rows works out each key's limit once, and its marks and its sealed ancestors take that. That came with 24974672. [The design](../dated-erasures.md) has the costs, and [an earlier mend](erasure-takes-heirs-reports.md) was taken out again.

**Tests.** `shard.TestAnErasureSparesTheHeirsBacklog`, which had the expected failure, and `shard.TestAnErasureTakesAllThatWasHeardBeforeItAndNothingElse`, which no longer excuses this.
