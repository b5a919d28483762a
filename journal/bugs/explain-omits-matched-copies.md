# `explain` left out copies whose addresses were damaged

**Who found it.** A tester, which was a model, found it on real processes of 94be405, while it tested repair, `status` and `explain`.

**How it showed.** 40 such copies had a verdict that named their reading, and `explain` left out 36.

**The cause.** The verdict is in the shard of the address that the copy showed, and only the meter's shard was asked.

**The fix.** For a delivered transmission, every other shard is searched for verdicts that name it, back to ten minutes before it. If one does not answer within six seconds, the answer says that it is not complete. The sessions are traced at once, so that those waits do not add up.

**The cost.** One search in each shard, eight at a time, where there was one in all. For an old reading in a large fleet it may run out of time.

**The test.** `commands.TestExplainShowsEveryCopyOfATransmissionAndNoOther`.
