# After a restore, frames that came again took back other meters' losses

**Found by** a checker, a model, from reading 76cb0797. That commit caused it, and no release has it.

**How it showed.** One meter had 20 lost readings. After a backup, another delivered three readings, had its EUI corrected, and delivered three more. A consumer's store was not named to the restore, so the stations' frames were delivered again. `report` then said that 17 were lost. No reading was lost or repeated.
On a shard's own code it also showed for a session that was cold or removed in the backup, if the first store that was read lacked its earliest readings.

**The cause.** The row that a restore adds has a store's reading as its next counter. A put joined it with the counters that the backup had for those keys, which passed the counters in between without counting them as lost. Each of their frames then took a loss back.

**The fix.** Before such a join, a row that has closed nothing goes back to the counter 0. A repeated handover still stops at the store's reading, since it applies only to keys with no past.

**Tests.** All three cases of `TestFramesThatComeAgainTakeBackNoOtherMetersLosses` in `internal/core/shard` fail without the fix. The script of this name shows it on real processes.
