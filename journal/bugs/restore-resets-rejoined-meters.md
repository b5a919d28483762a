# After a restore, a meter that has joined twice since the backup can become `plain`, and deliver nothing more

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Rarer. The meter joined after the backup, the table has a reading of that session, and it joins once more before the restore's import, as it may in the outage. Its profile comes from a list or `meters set`, and not from a rule.

**How it showed.** Every command succeeds. `meters show` has the backup's session as `full` on port 1, and the current and pending ones as `plain`. None of the 60 readings since the loss comes, also after another round, and later sessions would inherit `plain`.

**Cause, mostly from reading.** `Restoring.meet` in `internal/core/shard/restore.go` gives such a session an ended row with no settings. `kinOf` in `internal/core/registry/store.go` takes the settings from the session beside the pending one, which is that row, and `plan` gives them to both. An import of a list with pending sessions does the same. The interval goes even if the profile is given, and by the code so do the length and the frame's version.

**What would be right.** The settings come from the last session that has any.

**Test.** `experiments/finds`: `TestFinds/restore-resets-rejoined-meters`, which is expected to fail.
