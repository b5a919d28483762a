# A log file under the old key outlasted the message that all was encrypted anew (V1)

**Found** as a rare failure of `TestACopyOfADataDirectoryGivesNoKey`, and traced by a model that tested credentials and rotation on 94be405.

**How it showed.** With slow deletes, a node logged `the stored keys of meters are encrypted` while a file under the old key still gave every meter's keys.

**Cause.** `Log.Release` took segments off its list before it deleted their files, and the message went by the list. A delete that failed was never tried again.

**Fix.** A file stays listed until it is deleted and the directory is synced, and the next release tries again. The message also waits for replicas that are being dropped, and old table files are deleted durably.
If one cannot be deleted, the node warns, and the message waits until a later checkpoint has deleted it.

**Test.** `TestASegmentIsOutdatedUntilItsFileIsDurablyGone`, `TestKeysAreNotCalledEncryptedWhileAnOldSideFileStays` and `TestAShardIsUnprunedUntilItsOldTablesAreGone`.
