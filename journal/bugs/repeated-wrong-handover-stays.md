# A wrong handover that was repeated after a restore could not be corrected

**Found by** a checker, a model, from reading 9c592d5d. That commit caused it, and no release has it.

**How it showed.** After a backup, 30 meters were handed over at 51,000, corrected to 1,000 with `--reopen`, and delivered two readings each. The cluster had a second consumer, whose store the restore did not read.
The operator repeated both imports after the restore. The second exited with 2, and all 90 later readings were acknowledged and dropped. Before that commit, or without the second consumer, all 90 came.

**The cause.** A store's reading keeps its counter open if some consumer lacks it, so the session's row showed nothing of it. `HandOverBelow` looked for such readings only within 128 counters of the list's, and closed all below 51,000.
It sets no mark, so `--reopen` could open nothing. A right list that was over 128 counters newer than the stores' last reading also shut out the reports that the stations sent again.

**The fix.** From level 6, the row that a restore adds has the counter of the stores' first reading as its next one, with all below it open. A repeated handover stops there.

**Tests.** Two cases of `TestAHandoverIsRepeatedAfterARestore` in `internal/core/shard` fail without the fix. The script of this name showed it first.
