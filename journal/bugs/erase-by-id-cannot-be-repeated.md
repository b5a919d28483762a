# An erasure by external id that fails for want of the scheduler cannot be repeated by that id

**Found** by a model, as a tester of release 0.6.

**What it takes.** One ordinary fault. The backups' scheduler is down.

**How it showed.** The manual says to start the scheduler and repeat the command. The repeat says that no meter has that id, nothing is recorded, and a restore brings back the meter and its readings. The first error does name the EUI, which works, but neither it nor the manual says to use that.

**Cause.** The id was deleted before the erasure was recorded.

**Fix.** It goes once the erasure is recorded. That is recorded again afterwards, since a backup in between would keep the id, so such a call takes two records. A restore passes over the readings and sessions of a record that its backup has had, which also mends the tester's lead on a record that is stored late. [The design](../dated-erasures.md) has the costs.

**Tests.** `registry.TestAnErasureThatCannotBeRecordedLeavesTheExternalID`. The tester's script is `TestFinds/erase-by-id-cannot-be-repeated` in `experiments/finds`.
