# A second pass joined a whole fleet's frames into one group, and never ended

This is also the cause of `second-pass-floods-the-search`.

**Found** by a model, as a tester of overload and limits.

**How it showed.** About 55,000 unmodified meters with equal counters sent damaged frames before their keys came. The nodes searched the same 110,000 reports over and over, and later keys recovered nothing.
With fewer meters, or with `full` frames that had a constant tail, the search got up to 70 times its limit, and live repairs were late.

**Cause.** The pass judged `plain` copies by the rule for tagged frames, under which two meters' headers are alike. Likeness was also taken to carry over from pair to pair, so groups had no bound, and a group is offered whole.

**Fix.**

- The live search and the pass share one rule, `trellis.MayJoin`.
- A group has at most 32 reports. Pairs are joined in the order of how few bytes differ, so true siblings are together before chance likenesses fill a group.
- Each seed keeps its 16 closest siblings. The earlier bound was on all siblings together, so look-alikes could crowd out the true ones in silence.
- An offer that passes the rate delays the next by its excess.

**What lost.** A bound alone, in order of arrival, would part a transmission's copies whenever its group had filled with look-alikes.

**Tests.** `core/unexplained`: `TestAJoinKeepsThePlainFramesOfMetersInStepApart` and `TestEqualDamageMakesNoGroupLargeAndPartsNoSiblings`.
