# A new meter's open counters left its second pass no counter to go by

**Found** by a model that tested [the second pass](../second-pass.md) on three real nodes.

**How it showed.** `experiments/secondpass -rate 500` recovered 1,266 of 1,670 with the keys in time, and 1,152 in both runs with late keys. The two had been within 1% before a first import left its lower counters open.

**The cause.** The leader listed every sixteenth open counter as if it were another meter. A new meter has 27 of those, and with over 12 repair goes by none. It also missed a lone open counter just after another, or just behind the next.

**The fix.** The leader lists where the last two runs of open counters begin, and gives any others one flat gain. Late keys then recovered 1,231, for 1.27M failed trials where there had been 0.88M.
A gain of −1 bit recovered 1,241, but at −1 and at 0 `TestADamagedFrameWaitsForKeysThatComeWithALaterCounter` lost up to 3 of 24 frames on other seeds. So did a gain of 1 less the cost of the listed ones. With 1 whatever is listed, it passed on 20.

**The tests** are `shard.TestASecondPassStillExpectsANewMetersNextCounter` and `repair.TestEarlierCountersTakeNothingFromTheNextOne`.
