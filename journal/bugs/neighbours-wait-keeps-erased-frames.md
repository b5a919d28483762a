# An erased meter's kept frames stay for as long as another meter's at its address

**Found** by a model, in the [check of cold sessions' waits](../runs/check-of-cold-waits-0.7.md), on a shard's own code.

**How it shows.** A session waits for the operator, and another meter at its address is erased. That meter's frames are still kept ten days later, if they arrived after the erasure, or if its keys were cold or had yet to come.

**Promise.** docs/meters.md gives an erased meter's kept frames four days.

**Cause.** A leader renews all frames at such an address. The erased meter's keys are gone, so nothing can show which frames are its own.

**Why it stays.** The leader could renew only the frames that bear the waiting session's MIC. But that search misses a frame whose counter lies far from the session's next, so readings would be lost for the sake of bytes that nobody can decrypt. That was argued, and not built.

From level 6 on, [such a frame gives no reading](renewal-undoes-an-erasure.md). From level 7 on, one from before an erasure that knew its address [is not renewed at all](second-erasure-knows-no-address.md).

**Test.** `TestAnErasedMetersFramesLeaveThoughItsNeighbourWaits` in `internal/core/shard` is expected to fail.
