# Late readings took back other meters' losses, and a gap could count twice

**Who found it.** It was a known limit of the accounts (U7). A tester, which was a model, showed it on real processes of 94be405, while it tested the known bugs. The gap that counts twice had shown only in the simulation.

**How it showed.** 60,000 meters each got a reading from before their first, and `lost` was 35,424 too low.

**The cause.** Losses begin at a session's lowest delivered counter. Once that had left the window, only a ring of 2,048 notes knew it. A session that took over the counters of another EUI did not learn it at all, and so counted the old gaps again. The tester's orders of removal had missed that case.

**The fix.** From level 4 the counter is in the session's [ledger](U7-rescued-too-high.md), and it passes on with the counters. A review had suggested taking back only the losses that have a note. That would leave `lost` too high after every wide outage.

**The cost.** Four of the ledger's bytes.

**The test.** `shard.TestAReadingFromBeforeTheFirstTakesBackNoLoss` and `TestAGapCountsOnceThroughRemovals`.
