# After a restart, a full spool gave up clean frames before damaged ones

**Found by** a model that tested the agents on db888d70.

**How it showed.** It gave up 5,300 of 50,000 clean frames, and kept 18,000 of 25,000 with a bad CRC.

**Cause.** It knew nothing of an earlier run's files, and took each to have faint frames and no others.

**Fix.** A full spool first reads those files and counts their kinds. It rewrites only files that it has counted.

**Also considered.** A stored census would be lost by a kill. Reading 4 GiB in one go would hold up new reports until they were lost.

**Cost.** New reports wait in memory for up to 2 s each time that the spool is full, until all is counted. A spool that is too large for that chooses among the files counted so far. Those are the newest, where thinning leaves the least worthy reports.

**Tests.** `TestARestartDoesNotChangeWhatAFullSpoolKeeps` in `internal/station/spool`. Two older tests allowed for the bug, and no longer do: one left this case out, and one expected 200 losses where 100 make the room.
