# A disabled device's keys stay stored

**Found** by a model that read the manual while it tested the registry on bb23cacf. It came with [a fix](rekeyed-while-disabled.md) of lost readings.

**How it shows.** 94be405 promises that disabling a device removes its meter, and that a session's keys are erased when it ends. They now stay in memory, in checkpoints and in backups until the meter is removed or returns. If it returns with new keys, the old ones get a replaced session's grace.

**Why it is open.** 94be405 also promises to deliver the frames that the device sent while it was disabled. If it returns with new keys, the server no longer has those that the frames need, so only a copy here can keep that promise.
A device that is disabled for a leak, and one that is disabled for a while and joins again, give `sync` the same answers. So no rule keeps both promises. Erased keys cannot be brought back, while `meters remove` erases kept ones, and so they are kept.

**Test.** `shard.TestDisablingAMeterErasesItsKeys` is an expected failure.

**Fixed at level 5.** The keys leave memory for the [encrypted archive](../cold-sessions.md) within twelve hours, and accept no frame that was heard after the device returned with others. The test, which demanded that they be gone at once, became `TestADisabledMetersKeysLeaveTheMemoryAndAcceptNothingNew`.
