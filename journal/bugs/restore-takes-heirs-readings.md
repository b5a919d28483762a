# A restore from before a handover of keys withholds the heir's readings up to the former meter's erasure

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Plain use before the disaster. An EUI is corrected after the last backup, and the wrong one is then erased.

**How it showed.** Every station is `done`, and the heir has none of its acknowledged readings from the handover to the erasure, though they were clean and the lost cluster served them. Repeating the removal with `--at` does not help.

**Cause, mostly from reading.** `ErasureRecord` in `internal/control/backup.proto` has no time of a handover. So `RepeatErasures` in `shard/erasedagain.go` finds the former meter still holding its keys, and `markAddress` marks them up to the erasure.

**What would be right.** The record says when each key passed on, and the restore marks it only up to then.

**Test.** `experiments/finds`: `TestFinds/restore-takes-heirs-readings`, which is expected to fail.
