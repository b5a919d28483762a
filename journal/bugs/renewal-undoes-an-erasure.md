# A renewal took a kept frame past its meter's erasure

**Found** by a model, in the [check of cold sessions' waits](../runs/check-of-cold-waits-0.7.md). It was shown on a shard's own code, and not on real processes, since it takes over a day. Release 0.6 renews in the same way, by a reading of its code.

**How it showed.** A frame was kept at an address where another meter's session waited for the operator. Its own meter's keys had yet to come, or were cold. That meter was erased, and registered again days later with the same keys. The frame was then delivered.
The [renewals for cold sessions](cold-session-ends-a-wait.md) had added more such addresses.

**Cause.** The list of erasures covers kept frames by their offsets, and a renewal gives a frame a new one. The shard refused a renewal only if the erased meter had a row at that address.

**Fix.** From level 6 on, a frame that is renewed after any erasure is flagged, as one that arrives after an erasure is. The marks then withhold it if it proves to be the erased meter's.
It is not flagged if its address has a mark from before it came. That mark's time of day may have been ahead, and would then take a frame of a meter that has returned.

**Rejected.** A renewal could keep the frame's place in the list, as a move does. But the list would then hold every later erasure for as long as that frame waits, and it refuses calls once it is full.

**What is left.** See [neighbours-wait-keeps-erased-frames](neighbours-wait-keeps-erased-frames.md).

**Tests.** `TestANeighboursWaitTakesNoFramePastItsMetersErasure`, of whose twelve cases eight failed without the fix, and `TestAnotherMetersErasureTakesNoWaitingFrameOfOneThatHasReturned`, which failed without the exception. Both are in `internal/core/shard`.
