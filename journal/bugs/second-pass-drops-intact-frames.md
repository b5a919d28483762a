# A second pass dropped the intact frames that still found no room

**Found** by a model that tested [the second pass](../second-pass.md) on three real nodes.

**How it showed.** 1,000 meters of a new range sent 40 intact frames each from the counter 900,000, with `--kept-bytes` at 1 MiB. They were then imported with no counters.
Two runs delivered 21,154 and 11,220 of the 40,000, and `status` said that nothing was owed. From the counter 5,000, all came.

**The cause.** Until a far search has found its meter's counter, a frame must be kept. If it found no room the leader still called it taken, and the pass moved on.

**The fix.** The leader refuses such a frame, and the round offers it again. It gets new trials only once the meters at its address have changed or moved on. All 40,000 then came.
The price is that a pass waits while a station's share of the room stays full, as that station's reports do, and `status` alerts for that.

**The test** is `shard.TestASecondPassDropsNoFrameThatWaitsForItsCounterAndFindsNoRoom`.
