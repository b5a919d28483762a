# A restore can serve again the readings that came while `meters erase` ran, if the meter is registered again

**Found** by a model, as a tester of release 0.6.

**What it takes.** Rarer. A meter sends between the start of the call and the end of its session, and is registered again. That was about a second in a call for 20,000 meters.

**How it showed.** Readings that were delivered, and then erased by that call, are served again after the restore.

**Cause.** The marks and the record had the time at which the call began, and the record had it by another clock, which was D of the design review.

**Fix.** Each step is dated as it is sent, so the last follows the end of the sessions. The shards return that time for the record. [The design](../dated-erasures.md) has the costs.

**Tests.** `registry.TestAnErasuresRecordCoversWhatWasDeliveredWhileItRan`. The tester's script is `TestFinds/restore-revives-readings-of-the-call` in `experiments/finds`.
