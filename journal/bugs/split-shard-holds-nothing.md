# After a restore, a shard that was split holds nothing for an overlooked consumer

**Who found it.** A tester, which was a model, showed it on real processes of db888d70.

**How it showed.** A consumer that was newer than the backup started a few seconds after another, and never got the 180 readings from before a split.

**The cause.** A hold began only with a fork, and a sealed shard has none.

**The fix.** `restore` begins the hold in a sealed shard that has unconfirmed readings. It is part of the first state, so no log's rule changes.

**After an accepted loss.** A test on real processes showed the same there. From level 6 on, a sealed shard's leader also proposes the entry of a fork. That moves no offset, and only begins the hold. The shard notes the fork's base, so that it does so once for each loss.
The tests are `TestAShardThatWasSplitHoldsItsReadingsAfterAnAcceptedLoss` and `TestAConsumerThatALossHasTakenGetsTheReadingsFromBeforeASplit`.

**The cost.** Those readings are kept for up to an hour longer.

**The test.** `TestARestoredShardThatWasSplitHoldsItsReadingsToo`. A name that comes after the hold is in `split-shard-misses-late-name.md`.
