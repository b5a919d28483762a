# An erasure by external id that fails for want of the scheduler cannot be repeated by that id

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** One ordinary fault. The backups' scheduler is down.

**How it showed.** The manual says to start the scheduler and repeat the command. The repeat says that no meter has that id, nothing is recorded, and a restore brings back the meter and its readings. The first error does name the EUI, which works, but neither it nor the manual says to use that.

**Cause, mostly from reading.** `Registry.EraseMeters` in `internal/core/registry/erase.go` deletes the id before `recordErasure` runs.

**What would be right.** The id goes last, once the erasure is recorded.

**Test.** `experiments/finds`: `TestFinds/erase-by-id-cannot-be-repeated`, which is expected to fail.
