# Damaged frames of a new address range are lost (open)

**Found** by a model that tested kept frames on 03410128, as real processes.

**How it showed.** 200 meters of a new range each sent a frame that two stations heard damaged, 8 s before their import. None was delivered, or counted as dropped.

**Cause.** Only rebuilt frames of the fleet's ranges are kept. By its code, repair would not find the others either: it takes the fleet's prefixes as known bits, and tells noise by them.

**Why it is open.** A fix must search what looks like noise without those bits, which changes the cost of all repair. None was tried, for want of time.

**Test.** `TestARebuiltFrameOfANewRangeIsKept` is expected to fail.
