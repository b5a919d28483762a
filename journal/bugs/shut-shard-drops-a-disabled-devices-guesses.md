# A disabled device's guessed frames expired in a shut shard, or in a leap of the clock

**Found** by a model, in the [check of the fixes of kept frames](../runs/check-of-frames-0.7.md), on the shard's rig.

**How it showed.** The manual says that [such frames](reboot-strands-a-cold-backlog.md) wait until the device is enabled or removed. One that was 58 hours old was gone after its shard had been shut for 20 hours, and likewise after a leap of 20 hours.

**Cause.** They last only while a leader renews them. A leap and a loss made the frames of suspended sessions and twins wait for that, and these were added later.

**Fix.** Disabled devices' addresses are owed a renewal too.

**Cost.** A shard that has a disabled device lets no frame expire while it is shut, not even an erased meter's, and then tries each such address once.

**Test.** `TestADisabledDevicesGuessesOutlastALeapOfTheClockAndAShutShard` in `internal/core/shard`.
