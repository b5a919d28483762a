# One late reading after a rejoin counted up to millions as lost

**The bug.** A meter that had lost a reading joined again, and sent the counters 0, 2 and 1. `lost` rose by hundreds, and by 65,536 more for each of its earlier rescues. The simulation's seeds 2 and 8 failed on it. No release had it.

**The cause.** What a session inherits of its meter's troubles lies in the bytes that will hold its first delivered counter. `countGap` read those as a counter, since they had always been 0 until then. The first guess, that open first imports were to blame, was wrong.

**The fix.** It reads them only once a delivered counter has left the window.

**The test.** `TestALateReadingAfterARejoinTakesItsLossBack` counted 263,040 without it.
