# The admin's record of changes could block a revocation, or be replaced by a rehearsal's

**Found** by a model that tested the operator's tools on ca96bc93, by reading.

**How it showed.** A damaged `CREDENTIAL.changes` made `credential revoke` fail. A change in a rehearsal, made with the live credential and `--server`, overwrote the live cluster's record.

**Cause.** Every change first had to read the record, and all restores of a cluster shared one file.

**Fix.** A change goes ahead with a warning, and leaves the damaged file as it is. `accept-loss` still fails on it, after it has forced the groups. Each restore has a file of its own.

**Test.** `TestADamagedRecordHoldsUpNoRevocation` and `TestARehearsalLeavesTheLiveClustersRecord`.

**Ending.** `accept-loss` now warns of a damaged record, says what to repeat, and goes on to the remaining groups. A second run repeats the recorded revocations even if no group waits any more, since the first may have ended just before them. `TestADamagedRecordHoldsUpNoAcceptedLoss` covers the first.
