# An erasure long after a removal misses the reports that name no meter

**Found** by a model, in the manual's own caveats, and then shown on the shard's rig. It is open.

**How it shows.** A meter is removed and goes on sending. It is erased over three days later, and the verdicts of those frames are still served until they age out. Nobody can decrypt them.

**Cause.** Only a meter's rows and cold keys tie it to its addresses, and a removal ends both.

**What was tried.** In [a patch](removal-hides-reports-from-erasure.patch), a removal leaves the addresses in the cold archive for good, and an erasure takes each at which the shard has no session. That ended the expected failure, and did two new kinds of harm:

- The erasure barred the second pass from the report of another meter that had got the address, and whose keys were late. The patch has that test, which passes without the rest of it.
- `TestAnErasureTakesAllThatWasHeardBeforeItAndNothingElse` found a meter's verdict withheld after keys had passed to it.

It would also leave the bug wherever a registered meter shares the address. So it risks readings to hide frames that nobody can decrypt, and was left out.

**What a fix needs.** The list of erasures would need addresses whose verdicts are not served, but stay open to a second pass. A removal would have to keep each key's print too, to tell an heir from a neighbour, and sealed shards and restores would have to be told both.

**Test.** The expected failure in `TestAnErasureLongAfterARemovalTakesTheUnexplainedReports` in `internal/core/shard`.
