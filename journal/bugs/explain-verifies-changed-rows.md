# `explain --postgres` verifies a row whose meter, session or payload has been changed

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Rarer. Somebody has changed the table. For the first case the desk must also use the true sender's keys.

**How it showed.** Exit 0 for all three, also for the row that is marked as not decrypted and is checked with its AppSKey.

**Cause, mostly from reading.** `Check` in `internal/forward/evidence/check.go` never derives the session's id from the EUI and the key, and believes the column `no_app_s_key`.

**What would be right.** It checks the session's id, and does not say that the payload matches when it has compared none.

**Test.** `experiments/finds`: `TestFinds/explain-verifies-changed-rows`, which is expected to fail.
