# `tail` ignored signals while its pipe's reader had paused

**Found** by a model, as a tester.

**How it showed.** `tail --cursors` outlasted SIGTERM, SIGINT and SIGHUP. After the supervisor's SIGKILL, the next run refused to start.

**Cause.** It saved its place only once the write had returned.

**Fix.** It writes to a pipe or a socket only when there is room, and in whole lines of up to 4 KiB together. After a signal it gives up on a reader that takes nothing for 2 s, and saves its place at the first line that it has not written. Abandoning a blocked write was considered, but nobody would then know how much of it had gone.

**Cost.** A pipe takes two system calls for each 4 KiB. A subscription leaves the interrupted batch in doubt.

**Test.** `TestTailStopsAtItsLastLineThoughItsPipesReaderHasPaused` in `test/commands`, and `TestFinds/blocked-tail-ignores-sigterm`.
