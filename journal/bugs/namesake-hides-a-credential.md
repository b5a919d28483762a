# A credential's expiry and a missed rotation go unseen if another has its name

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Plain use. A nightly job and a running reader each have a credential of their own, both named `billing`. Shares and standbys must have one name.

**How it showed.** The job's credential ends in 10 days, and `status` gives no warning. `credential rotate` takes all three steps with no `--force`, although the job was never renewed. Its next run fails.

**Cause, mostly from reading.** `Occasional` in `internal/server/roster/roster.go` keeps only the credential that was last seen of each identity. `Behind` in `internal/ops/health/rotation.go` drops an absent one if any renewed credential of that name was seen later. Neither knows which credential replaced which.

**What would be right.** A renewal names the serial number that it replaces, and only that one is excused.

**Test.** `experiments/finds`: `TestFinds/namesake-hides-a-credential`, which is expected to fail.
