# Sound nodes told of damage after a power cut (U8)

**Found** in the simulation's long runs before 94be405, and listed as a known bug of that commit by a model.

**How it showed.** After a power cut, a node warned that its log was damaged, or said that it had mended a feed, though nothing was lost.

**Cause.** A released log file is used again in place. A power cut can keep its old header and some of its new records, so that it looks cut short. A feed's old segments were deleted without a sync, so an older one could
come back without the next, which looks like a hole.

**Fix.** The log no longer warns of its oldest segment, which is the only one that can have been used again. Real damage there is still found, as missing entries. Each deletion of a feed's segment is synced.
With both warnings made fatal on sound disks, 300 seeds of overlapping faults passed. Before the sync, 1 of 100 had failed. The simulation keeps the first of those checks.

**Cost.** One sync of a directory for each 4 MB that is trimmed.

**Tests.** `TestOnlyASegmentThatCannotHaveBeenReusedIsCalledDamaged` and `TestAPowerCutAfterATrimLeavesNoDamage`.
