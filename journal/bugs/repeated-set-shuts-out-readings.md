# The steps after a restore shut out the readings from before a change

**Found** by a model that [checked](../runs/check-of-commands-0.7.md) the fix of [`recovery-forgets-meters-set`](recovery-forgets-meters-set.md). That fix's new step caused the first half, so no release had it.

**How it showed.** Meters changed their length after a backup, and the operator repeated `meters set` before the opening, as told. The readings from between the backup and the change then did not come again. They waited as kept frames.
The steps also had an import repeated only between two removals, so a session that began and ended after the backup gave nothing. Only resend.md said what to do about that. With every order of up to three changes, 50 of 167 readings did not come.

**Cause.** Stations send their frames again only after the opening, when the session has its last settings and the cluster has only the keys that it was given.

**Fix.** The steps have each import and `meters set` repeated in its order among the removals, with the former lengths in `--other-formats`. All 167 readings then came.

**What failed.** The calls in their order, without the former lengths, left 30 of 200 readings out in a longer variant. Setting each former length again afterwards left 6 out, of meters that had been removed.

**What remains.** A former header with the same length cannot be another format. The manual has it set again for a moment once the stations are done, which delivered all 60 intact frames in one run. Damaged ones were not tried, and a removed meter cannot be set.

**Test.** `experiments/finds/testdata/clicheck/repeated-set-shuts-out-readings` takes the steps that `restore` prints.
