# `meters set` waited for five seconds if it met a split

**Found** by a model, in a review of the design, and shown by a tester: a call took 5.2 to 5.6 s, where the others took under one.

**Cause.** `Command.Sorted` lacked `Configure`, so the call went on to the sealed shard until its time was up. It lacked `Wake`, `Relist` and `SupersedeSuspended` too.

**Fix.** It has all four, so such a call begins again at once.

**Test.** `TestEveryCommandOfAMetersLifeLeavesASealedShard`, and the script of this name.
