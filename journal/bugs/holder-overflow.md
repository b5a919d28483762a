# One odd holder number shut out every later holder

**Who found it.** A tester, which was a model, found it while it tested the guards and limits of 94be405.

**How it showed.** A client subscribed with the holder number 2^64 - 1. Every later holder got `ABORTED`.

**The cause.** `Register` gives a number above the present holder's, and that overflowed.

**The fix.** `Subscribe` refuses a number near the top of the range. A fixed limit would only move the bug, since the number after the highest one would be refused. A limit that follows a shard's own count would refuse numbers that another shard gave. So the limit rises by one registration each second. No rule of a shard changes.

**The test.** `TestNoHolderNumberShutsOutLaterHolders` in the simulation, which searches for the highest number that is taken.

**What is left.** A name that was shut in this way under 94be405 must still be removed and registered again.
