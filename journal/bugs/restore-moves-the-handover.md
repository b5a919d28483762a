# A restore from just after a handover of keys can also withhold the heir's readings up to the former meter's erasure

**Found** by a model, as a tester of release 0.6.

**What it takes.** Plain use before the disaster. An EUI is corrected shortly before a backup, and the wrong one is erased after it.

**How it showed.** The restored cluster takes the handover to be later than it was, by the time from the backup to the erasure. The heir loses the readings up to then, which can be nearly the whole interval of the backups.

**Cause.** The restore took the handover's age on the backup's clock off the later erasure's time of day.

**Fix.** It copies the time from the record, or else from the row. [The design](../dated-erasures.md) has the costs.

**Tests.** `registry.TestTheModelOfErasureHoldsInTheStoriesThatBrokeIt`, which has its story. The tester's script is `TestFinds/restore-moves-the-handover` in `experiments/finds`.
