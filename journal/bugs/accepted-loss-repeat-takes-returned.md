# Repeating an erasure after an accepted loss also erases what the meter has sent since it returned

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Rarer. A meter is erased and registered again shortly before an accepted loss.

**How it showed.** Docs/operations.md has "all recent removals and erasures" repeated, and `--at` is refused there. The repeat takes the unread readings that the survivor holds, and the frames that stations spooled in the outage.

**Cause, mostly from reading.** `settleTime` in `internal/server/admin/repeated.go` takes a time only after a restore.

**What would be right.** A repeat can be given its time, and spares what came later. If the manual changes in place of the code, this script must follow it.

**Test.** `experiments/finds`: `TestFinds/accepted-loss-repeat-takes-returned`, which is expected to fail.
