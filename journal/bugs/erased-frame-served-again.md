# A late copy brought an erased frame back

**Who found it.** A tester, which was a model, showed it on real processes of 94be405, while it tested the meters' state machine.

**How it showed.** A damaged copy came 35 s after an erasure. Its verdict had the erased meter's EUI and whole frame.

**The cause.** The leader's recent frames, and the search's groups, knew nothing of erasures.

**The fix.** The leader voids a meter's recent findings as it writes the erasure, and not when that is applied, since a verdict that it writes in between lies past the erasure's end. It also takes no finding from the search for a meter that was erased in the last ten minutes.
A check in Apply would have needed a level, and could not tell an old finding from one of a meter that was registered again.

**The test.** `shard.TestALateCopyBringsNoErasedFrameBack`.
