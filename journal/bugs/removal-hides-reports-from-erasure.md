# An erasure long after a removal misses the reports that name no meter

**Found** by a model, in the manual's own caveats, and then shown on the shard's rig. It is open.

**How it shows.** A meter is removed and goes on sending. It is erased over three days later, and the verdicts of those frames are still served until they age out. Nobody can decrypt them.

**Cause.** Only a meter's rows and cold keys tie it to its addresses, and a removal ends both.

**What was considered.** A removal could keep the addresses for good. By then another meter may have one, and the erasure would take its unexplained reports too, with the readings that a second pass could make of them. That was not built.

**Test.** The expected failure in `TestAnErasureLongAfterARemovalTakesTheUnexplainedReports` in `internal/core/shard`.
