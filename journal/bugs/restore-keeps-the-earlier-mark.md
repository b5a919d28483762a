# A restore of a backup of level 5 can serve erased readings, if one call erased two holders of the same keys

**Found** by a model, as a tester of the fixes for 0.7. [Dated erasures](../dated-erasures.md) had caused it, so no release has it.

**What it takes.** The backup is from before the upgrade was final. A meter's EUI is corrected, one call erases both EUIs, and the keys are registered again. The site is then restored.

**How it showed.** All 30 readings that were erased under the right EUIs were served again. Release 0.6 served none, and nor did two calls.

**Cause.** A record now gives each holder's time, and a restore dates all of a record's marks alike on the shard's clock. Level 5 keeps the first of two such marks, which was the one that ended at the handover.

**Fix.** A restore keeps the mark that covers more, at every level. A key still has one mark at level 5, and no log's replay changes.

**Tests.** `registry.TestARestoreErasesKeysUpToTheLastOfTheirHoldersInOneCall`. The tester's script is `TestFinds/restore-keeps-the-earlier-mark` in `experiments/finds`.
