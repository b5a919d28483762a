# After a restore, a topic that lost its last seconds is never mended

**Who found it.** A tester, which was a model, showed it on real processes of db888d70.

**How it showed.** The forwarder went back to an anchor from before the backup, and exited since its cursors were no longer kept.

**The cause.** It asked for all readings since the anchor, also those that the topic still had. A backup has none that were confirmed.

**The fix.** Each cursor first moves past the readings that the topic has.

An erased reading between the anchor and the backup left a gap in the topic's offsets, at which the cursor stopped. So a position that has passed an erased reading is now an anchor too, under a key of its own.

**The cost.** Such a transaction writes one more record to the cursor topic.

**The test.** `TestCursorsPassTheSurvivorsUpToTheFirstLostReading` and `TestAMendGoesNoFurtherBackForAnErasedReading`.
