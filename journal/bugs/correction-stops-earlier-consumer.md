# Correcting an EUI stops the consumers of release 0.3

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Plain use.

**How it showed.** `tail` of 0.3 exits with "a meter has been erased", though none was, and does so at each start. docs/upgrade.md warns only of erasures and splits.

**Cause, mostly from reading.** `checkUnderstood` in `internal/server/feedserver/erasures.go` counts the entries that only end an epoch.

**What would be right.** Only a meter's erasure stops such a reader.

**Test.** `experiments/finds`: `TestFinds/correction-stops-earlier-consumer`, which is expected to fail.
