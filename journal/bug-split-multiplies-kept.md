# After a split, kept frames can take more than their limit (open)

**Found** by a model that tested kept frames, as real processes. 8a898b7b has it too.

**How it showed.** With a limit of 50 MB, 33 MB of frames took 80 MB on a node that was rebuilt after one split, and about 90 MB on every node after three. Nothing was lost or refused.

**Cause.** Each child inherits the whole feed, and is charged for half. That holds while the files are links and both children pass them together. A snapshot gives each child its own copy, and a linked segment stays until every descendant has passed it.

**Why it is open.** No fix has been tried. Charging each child for the whole feed is a small change, but a child has half the room, so it would drop new frames, which is worse than the bug. A sound fix has each child move all its inherited frames soon after the split.

**Test.** `kept.TestASplitsChildrenAreChargedForWhatARebuiltNodeStores` is expected to fail.
