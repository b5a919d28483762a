# A failed compaction of the spool was never tried again

**Who found it.** A tester, which was a model, found it on real processes of 67c6166e, while it tested the station agent.

**How it showed.** The cluster refused 2% of a station's frames, and the gateway's syncs failed for 17 s. Its spool of 1 MB then stayed full, with only about 200 of its 10,000 reports waiting. All 300 readings that were refused later were lost.

**The cause.** [The compaction](few-refused-fill-spool.md) cleared a file's count of settled reports before it tried, so that a failure would hold up no other file. That file never looked sparse again.

**The fix.** The count is cleared only after a success. A file that fails is left alone for a time, which grows with each failure.

**The test.** `TestACompactionThatFailsIsTriedAgain`.
