# A restore can serve an erased meter's readings again under its keys' next holder, if the meter joined after the backup

**Found** by a model, as a tester of release 0.6.

**What it takes.** Rarer. A meter joins after the last backup, is erased, and its session is then registered under another EUI.

**How it showed.** The restore repeats the erasure, and still every erased reading of that session is served with its payload, as the heir's.

**Cause.** The record had only addresses, so a key that was newer than the backup got no mark.

**Fix.** The record has the keys' prints. [The design](../dated-erasures.md) has the costs.

**Tests.** `registry.TestTheModelOfErasureHoldsInTheStoriesThatBrokeIt`, which has its story. The tester's script is `TestFinds/restore-gives-erased-to-heir` in `experiments/finds`.
