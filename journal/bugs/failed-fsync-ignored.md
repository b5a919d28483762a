# A node went on after failed fsyncs

**Found** by a model that tested replication and storage on 94be405.

**How it showed.** Every fsync of one node's tables and checkpoints failed. It ran on, and `status` called it healthy. No loss was seen.

**Cause.** `vfs.Replace`, the table file, the tombstones' archive and the filling of a spare log file returned the error, and the write was tried again later.

**Fix.** All four end the process, as the manual promises, and as the log and the feeds already did.

**Test.** `TestAFailedSyncOfAnyFileEndsTheProcess`, for the first three.
