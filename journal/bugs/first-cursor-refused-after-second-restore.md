# A reader's first cursor in a shard is refused after a second restore

**Who found it.** A tester, which was a model, found it on real processes of 67c6166e, while it tested restores.

**How it showed.** `tail --cursors` first met a shard in a restored cluster, where that shard got no reading. The same backup was restored again. Every run then failed, saying that its offset was of a history that was given up, and printed none of 60 new readings. Nothing was lost.

**The cause.** [An earlier fix](second-restore-refuses-idle-cursor.md) keeps a cursor in its old era until the new one has a record. This reader has no old cursor, so it stores the new era's first offset, of which the second restore knows nothing.

**The fix.** A batch that ends at the first offset of an era also gives the same place as a cursor of an earlier one, in `earlier_cursor`. `tail` stores that if it has no cursor yet. It keeps one that it has, which may lie past lost records that a newer backup holds.

Two ways without a new field were rejected. To store no cursor would let the reader miss, without a word, records that expire before its next run. And a node cannot place an unknown era's first offset, since that does not say which backup the era began from.

**The tests.** `tail.TestAFirstCursorOutlastsASecondRestore`, and `commands.TestAReaderThatBeganInARestoredClusterGoesOnAfterASecondRestore` on real nodes. `tail.TestACursorJumpsOnlyWithARecord` covers a reader that has an earlier cursor.
