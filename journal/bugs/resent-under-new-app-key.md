# After a restore, `plain` readings and those of version 1 from before a change of the AppSKey come again as garbage

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Rarer. A meter with `plain` frames, or frames of version 1, gets a new AppSKey between the backup and the loss, and a consumer lacks its readings from just before. The operator makes no mistake, and no key is ever wrong, unlike in `U5`.

**How it showed.** The lost cluster delivered those readings rightly. The restored one delivers them with random payloads, labelled `clean`, and the table that lagged stores those.

**Cause, mostly from reading.** `doubtKey` in `internal/core/shard/restore.go` suspends the session, and the import that `restore` asks for replaces the key for every counter. The backup had the old key, and the table gave each counter's fingerprint, but `repeats.Witnessed` keeps neither.

**What would be right.** A resent frame that a store has under the backup's key is decrypted with that key, or is held back and named.

**Test.** `experiments/finds`: `TestFinds/resent-under-new-app-key`, which is expected to fail.
