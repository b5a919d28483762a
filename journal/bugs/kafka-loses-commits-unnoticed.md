# Commits that Kafka had lost were not written again

**Found** as a lead by a tester, which was a model, while it tested the clients and forwarders on 001dc447.

**How it showed.** The disk of franz-go's broker was rolled back under an idle forwarder, and 200 readings stayed missing.

**Cause.** A connection read the cursors only when it opened.

**Fix.** It remembers where its last record lies in the cursor topic. It opens anew if the next one lands no later, before it commits that, or if the topic ends sooner after 5 s of quiet.
Another tester pointed out that this would double readings if only the cursors were lost. So if every partition of readings still has what the connection wrote, it just writes its cursors again.

**What is left.** If Kafka loses a part of a transaction, it has broken the guarantee on which the forwarder's rests. Readings are then missing or doubled, as for any producer.

**Tests.** `TestACommitNoticesThatEarlierOnesWereLost` and `TestCursorsThatWereLostWithoutTheirReadingsAreWrittenAgain`, with staged losses.

**The rest is fixed since.** The loss of a part of a transaction was reproduced, and [is now mended](../kafka-partial-losses.md). The test is `TestATopicHasEachReadingOnceWhicheverPartitionsLoseTheirEnds`.
