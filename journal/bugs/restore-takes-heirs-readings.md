# A restore from before a handover of keys withholds the heir's readings up to the former meter's erasure

**Found** by a model, as a tester of release 0.6.

**What it takes.** Plain use before the disaster. An EUI is corrected after the last backup, and the wrong one is then erased.

**How it showed.** Every station is `done`, and the heir has none of its acknowledged readings from the handover to the erasure, though they were clean and the lost cluster served them. Repeating the removal with `--at` does not help.

**Cause.** The record had no handover, so the restore marked the keys up to the erasure.

**Fix.** The record has each key's print and the time up to which it was erased, as its shard applied them. The restore copies those. [The design](../dated-erasures.md) has the costs.

**Tests.** `registry.TestTheModelOfErasureHoldsInTheStoriesThatBrokeIt`, which has its story. The tester's script is `TestFinds/restore-takes-heirs-readings` in `experiments/finds`.
