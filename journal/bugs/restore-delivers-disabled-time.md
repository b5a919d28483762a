# A restore delivers what devices sent while they were disabled, if that began after the backup

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Rarer. A device is disabled in ChirpStack between the backup and the loss, and goes on sending.

**How it showed.** The lost cluster withheld all 50 readings. The restored one stores them in the table, although the devices are still disabled, and a round ended before the cluster was opened.

**Cause, mostly from reading.** The check in `internal/server/admin/repeated.go` lets a disabling through with no time, so the session lapses at the new round. The stations then send again what was heard before that.

**What would be right.** A disabling in a shut cluster holds back what was heard since the backup, or the manual has it repeated with `--at`.

**Test.** `experiments/finds`: `TestFinds/restore-delivers-disabled-time`, which is expected to fail.
