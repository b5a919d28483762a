# A slow gateway clock delivered frames from after a disabling

**Found** by a model, as a tester of the fixes for 0.7. No release had it.

**How it showed.** Five devices were disabled and went on sending. A gateway spooled their frames with a clock that was an hour slow, and rebooted with the right time. All 50 were delivered.

**Cause.** The fix of [`reboot-strands-a-cold-backlog`](reboot-strands-a-cold-backlog.md) let a lapse go by a guessed time.

**Fix.** That fix is undone. A frame that waits can still be delivered by enabling its device, and one that was delivered cannot be taken back.

**What else was considered.** A guess could count only where a replaced session's seven days have run out. But that session's device may have been disabled since, and its lapse does not say so once the device is back.

**Cost.** The older bug is open again.

**Tests.** `TestAGuessDeliversNothingOfADisabledDevice` in `internal/core/shard`, and the script.
