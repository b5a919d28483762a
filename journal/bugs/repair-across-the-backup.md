# A restore loses a reading that was repaired after the backup with a copy from before it, if a consumer had not read it

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Rarer. A gateway's uplink is down for over a minute before the backup, and returns after it. A consumer is behind at the loss. No gateway loses anything.

**How it showed.** The lost cluster had repaired and delivered the readings, but the table that lagged never gets them. Both stations still remember their copies, and both are `done`.

**Cause, mostly from reading.** A second pass takes the earlier copy from the verdicts, which `Export` in `internal/server/hosted/export.go` leaves out. `topology.Recall` asks only for what was acknowledged from a minute before the backup, so that copy is in neither.

**What would be right.** Stations send again every damaged report that they remember, or all that were heard since the oldest resent one. Or the backup holds the last hour's unexplained reports.

**Test.** `experiments/finds`: `TestFinds/repair-across-the-backup`, which is expected to fail.
