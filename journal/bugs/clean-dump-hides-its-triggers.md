# The forwarder went on in the middle of a restore of a dump made with `--clean`

**Found** by a tester, which was a model, on eefb2a3c.

**How it showed.** `psql` restored such a dump over the tables while readings came in. In two runs, the owner's trigger saw under 2,000 of 4,200 readings.

**Cause.** The dump drops the triggers before the tables. The forwarder stored a reading in between, and so forgot them.

**Fix.** A trigger, rule or policy is remembered for a minute after it was first missed. The trigger then saw all 4,200, in two runs.

**Cost.** If the owner drops one on purpose, and restores a dump without it within that minute, readings wait for a restart. A restore that takes over a minute between its two drops is still not covered.

**Tests.** `TestATriggerThatWasDroppedJustBeforeItsTablesIsAwaited` and `TestADroppedHookIsForgottenAWhileAfterItWasFirstMissed`.
