# A restore from just after a handover of keys can also withhold the heir's readings up to the former meter's erasure

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Plain use before the disaster. An EUI is corrected shortly before a backup, and the wrong one is erased after it.

**How it showed.** The restored cluster takes the handover to be later than it was, by the time from the backup to the erasure. The heir loses the readings up to then, which can be nearly the whole interval of the backups.

**Cause, mostly from reading.** `markAddress` in `shard/erasedlate.go` dates a handover as the erasure's time of day, less the handover's age on the shard's clock. In `RepeatErasures` that clock is still the backup's, while the time of day is the later erasure's. By the code, `erase --at` mixes the two in the same way.

**What would be right.** A handover stores its own time of day, and the mark uses that.

**Test.** `experiments/finds`: `TestFinds/restore-moves-the-handover`, which is expected to fail.
