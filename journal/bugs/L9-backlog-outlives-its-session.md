# A backlog was lost if it came over seven days after its meter had joined again

**Cause.** A timer ended the replaced session, which erased its keys, and its tombstone closed its unused counters. A removed meter's were closed likewise.

**Fix.** At level 5 both [go cold](../cold-sessions.md) instead.

**Tests.** `shard.TestAnUnusedCounterStaysOpenForGoodAcrossARejoin` and `TestAnUnusedCounterStaysOpenForGoodAcrossARemoval`, and the simulation's `TestAColdSessionDeliversItsBacklogWhateverBecomesOfItsShard`.
