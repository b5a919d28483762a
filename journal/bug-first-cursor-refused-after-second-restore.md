# A reader's first cursor in a shard is refused after a second restore

**Who found it.** A tester, which was a model, found it on real processes of 67c6166e, while it tested restores.

**How it showed.** `tail --cursors` first met a shard in a restored cluster, where that shard got no reading. The same backup was restored again. Every run then failed, saying that its offset was of a history that was given up, and printed none of 60 new readings. Nothing was lost.

**The cause.** [An earlier fix](bug-second-restore-refuses-idle-cursor.md) keeps a cursor in its old era until the new one has a record. This reader has no old cursor, so it stores the new era's first offset, of which the second restore knows nothing.

**The fix.** There is none. To store no cursor would let the reader miss, without a word, records that expire before its next run. The refusal is loud, and docs/api.md says what a reader should do when its era is lost.

**The test.** `tail.TestAFirstCursorOutlastsASecondRestore` is an expected failure. `tail.TestACursorJumpsOnlyWithARecord` covers a reader that has an earlier cursor.
