# A later copy of another frame revived an erased one

**Found** by the overlapping seed 86002737, on d41f45e4.

**How it showed.** Two damaged copies of a frame had the verdict `TOO_DAMAGED`, and their meter was erased a second later. When it was registered again, that frame became a reading.

**Cause.** The search keeps copies after their verdicts. A copy of the meter's later frame came after the erasure, and was grouped with the two. The group's search rebuilt the earlier frame, which was kept for its keys.
The shard dated it by the oldest of the searched reports that it still held. That was the later copy, so the erasure did not cover the frame.

**Fix.** From the fifth level on, a kept frame is as old as any of its searched reports, and one that is not held counts as old as a copy can be. Picking out the frame's own copies would be more exact, but takes its keys.

**Cost.** In the 15 s after a meter's erasure, and before it is registered again, a new frame that is rebuilt with a copy which the shard does not hold is taken for erased. Before, that took a frame of which it held no copy.

**Test.** `TestALaterCopyOfAnotherFrameRevivesNoErasedOne`.
