# In an open cluster, `meters erase --at` also erases what was heard after that time

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Rarer. After the restore of a manual backup, the operator repeats an erasure only once the cluster is open. The manual puts it earlier, but the command accepts the time, and warns of nothing.

**How it showed.** The returned meter's readings from after the given time are erased too, before any consumer has read them. Their counters stay closed, so a new import brings none back.

**Cause, mostly from reading.** `withhold` in `shard/erase.go` covers the feeds up to their present ends, and uses the time only for marks. `settleTime` in `internal/server/admin/repeated.go` allows a time for as long as the cluster remembers the restore.

**What would be right.** The erasure spares the readings that were heard after its time, or the command refuses and says what it would take.

**Test.** `experiments/finds`: `TestFinds/late-repeat-erases-later-readings`, which is expected to fail.
