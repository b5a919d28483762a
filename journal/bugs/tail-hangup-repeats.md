# `tail --cursors` repeated lines after SIGHUP or a closed pipe

**Found** by a tester, which was a model, while it tested the Go client and the commands that read on 94be405.

**How it showed.** The next run repeated about 3,000 lines, with no label.

**Cause.** Both signals ended the process before its last save.

**Fix.** `tail` takes SIGHUP for SIGTERM, unless it runs under `nohup`, and ignores SIGPIPE, so that the write fails and the place is saved. Lines that lay unread in the pipe count as printed, as they did before at each second's save.

**Test.** `TestTailSavesItsPlaceWhenItsTerminalOrPipeCloses`.
