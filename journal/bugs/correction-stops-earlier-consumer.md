# Correcting an EUI stops the consumers of release 0.3

**Found** by a model, as a tester of release 0.6.

**What it takes.** Plain use.

**How it showed.** `tail` of 0.3 exits with "a meter has been erased", though none was, and does so at each start. docs/upgrade.md warns only of erasures and splits.

**Cause.** `checkUnderstood` counted the entries that only end an epoch.

**Fix.** Only a meter's erasure stops such a reader. [The design](../dated-erasures.md) has the costs.

**Tests.** `feedserver.TestAReaderFromBeforeErasuresIsNotStoppedByAHandover`. The tester's script is `TestFinds/correction-stops-earlier-consumer` in `experiments/finds`.
