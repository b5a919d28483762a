# One bad block of kept frames stopped the delivery of all

**Found** by a model that tested kept frames on 94be405, as real processes.

**How it showed.** One bit was bad in the same block on all three disks. None of 50,200 kept frames was delivered when their keys came, and `status` did not say so.

**Cause.** Any failed read failed the whole Retry, and the index of addresses could not get past the block.

**Fix.** The index steps over what it cannot read, and tries those spans again every two seconds. `status` counts the frames in them.

Skipping alone, as the review suggested, would have lost frames. Nobody knows the addresses in a bad block, so an address would have been marked as done, and its counters closed to kept frames, just before the block was mended.
So while any frame is unread, each address that is tried stays due, and is tried again at the mending. No frames are moved meanwhile, and a split waits, as it did.

**Test.** `TestABadBlockOfKeptFramesHoldsUpOnlyItsOwn`, with the damage before and after the index is built, and with an election before the mending.
