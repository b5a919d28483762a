# An idle node did not try again to delete an old table file

**Who found it.** A tester, which was a model, found it on real processes of 2aa58fba, while it tested [an earlier fix](old-key-after-message.md).

**How it showed.** A file that could not be deleted during a rotation was still there 30 s after it was freed, so the node did not say that its keys were encrypted.

**The cause.** Only a start or a checkpoint tried again, and an idle node seldom makes one.

**The fix.** Such a shard is checkpointed every 20 s. Deleting without one is unsafe, since after a failed checkpoint the older file may be the needed one.

**What stays.** A restart deleted the file, and the message never came. A node logs the end only of work whose start it has logged, and this start found all encrypted. That breaks no promise: the message is never false.

**The test.** `replica.TestAnIdleGroupTriesAgainToDeleteAnOldSideFile`.
