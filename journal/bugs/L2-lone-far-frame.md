# A lone frame with a far counter waited until it expired (L2)

**Found** by a model that tested kept frames on 94be405, as real processes.

**How it showed.** 4,000 meters were imported with no counters, and each sent one clean frame. Half got `unconfirmed`, and none of those came in a quiet minute, although new frames of the same kind were delivered at once.

**Cause.** A far search was paid for only as its frame arrived, or after a put. Paying later for just the frames that had matched would leave the failures uncounted, so nothing was paid later at all.

**Fix.** An address joins a queue when a step of a search goes unpaid, whatever that step finds. When [the surplus](../../docs/risk.md#the-surplus) has saved enough, its frames are searched again, and all pay. [The arithmetic](../budget-surplus.md) has its own page.
A silent meter's address also joins every two hours, and [a new leader rebuilds the queue](election-loses-unpaid-searches.md). No level is needed: 94be405 stores the new flag of a due address, and takes it for a plain retry.

**Wrong guesses.** The first form waited for a full bucket, which takes five minutes, and still failed the case. It also went on searching when the savings ran out, and through all of an address's frames,
so that a few meters with wrong keys would have kept a leader busy for good. And it forgot an address whose first search was still running at its turn.

**Cost.** These searches make only trials that are paid for: at most 135,000 a second in a cluster of 27 million meters, by the cap. Each address of a silent meter costs a step of the log every two hours, while any frame waits in its shard. A leader's two queues hold up to 65,536 addresses each.

**What remains.** If repair spends all of its income for 72 hours, nothing is saved, and the frame still needs a second. Promise 2 says so, since promise 1 goes first.

**Test.** `TestFramesThatWereSearchedUnpaidAreAllSearchedAgainOnceTheBudgetHasSaved`, `TestALongUnpaidSearchIsSavedUpFor`, `TestALoneFarFrameIsPaidForByALaterLeaderOnceItsMeterIsSilent`.

**Repair no longer starves it.** `TestAnIntactFrameIsSavedUpForThoughRepairWouldSpendAll` spends the candidates' bucket every second, and the frame had not come after 18 hours. Once silent or new meters have waited for an hour, they now get an eighth of that bucket's income whatever repair wants.
The hour keeps an ordinary storm's repairs whole. The frame can still expire if strangers' frames at such meters' addresses take more than that eighth for three days.
