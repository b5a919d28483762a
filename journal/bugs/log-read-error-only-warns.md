# A node went on after an I/O error in reading its log

**Found** by a model that read the core of 001dc447. It was not shown on real nodes.

**How it would show.** A leader met an I/O error in an entry that a follower needed. It warned and sent a snapshot, though the manual says that it exits. So it went on counting as a copy, with a log that its next start could not read.

**Cause.** An applied entry that cannot be read counts as compacted. That is right for a file that has been released or reused, and was applied to every error.

**Fix.** An I/O error ends the process in a read, as it does in a write.

**Cost.** A bad sector in old log now stops the node, where a checkpoint might have made it harmless.

**Test.** `wal.TestAnIOErrorInReadingBackEndsTheProcess`.
