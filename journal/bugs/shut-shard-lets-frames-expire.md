# A shard that stayed shut for days lost readings

**Found** by a model that [read the code](../runs/check-of-restores-0.7.md), and then shown on the shard's rig. It was not run on real processes, since it takes days.

**How it showed.** A shard stayed shut for five days after a restore or an accepted loss. A suspended session's frames and a table's repaired readings had then expired.
The test showed a third loss. After two days the shard closed the counters of the readings that a table had, so they never came again for the other consumers, although no station had been let in.

**Cause.** A shut shard tries and renews no frame, and takes no report, but its clock runs.

**Fix.** From level 6, the fork that begins a new history stamps the addresses that await an operator or a try, as a leap of the clock does. No frame then expires until the open shard has tried them.
A shut shard's leader also says so in the log each hour, and the two days run from the last such step.

**What else was considered.** A leader could write the stamps, but each election would then add them all again.

**Cost.** While any such address waits, all of a shut shard's kept frames stay, and so do the EUIs of its witnessed readings.

**Limit.** A frame that only awaits the savings is not renewed. That is part of [`strangers-spend-the-savings`](strangers-spend-the-savings.md).

**Tests.** `TestFramesThatAreOwedATryOutlastAShardThatStaysShut` and `TestAWitnessedCounterStaysOpenForTwoDaysFromTheOpening` in `internal/core/shard`.
