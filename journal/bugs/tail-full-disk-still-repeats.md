# `tail --cursors` repeated lines when it could not save its place

**Who found it.** A tester, which was a model, found it on real processes, while it tested the fix in c923df8e.

**How it showed.** The output filled the disk that also held the cursors, and the next run repeated up to a second's lines. In a folder that had become read-only, every run printed the same readings and then failed.

**The cause.** A save needs a new file. A failed save was not tried again, and only a new cursors file was saved before printing.

**The fix.** A run saves once at its start, and sets aside 60 kB in `FILE.reserved-space`. If its last save fails, it writes over that file and renames it.

**What remains.** A file system that copies on write may refuse that too when it is full. The run then fails, and the next repeats lines as after SIGKILL.

**The test.** `tail.TestTheLastSaveNeedsNoNewFile`.

**Fixed since.** The next run [reads the output back](../tail-reads-back.md), and leaves out the lines that it finds, so the last save is no longer needed. If the output was a pipe, it refuses to go on without `--allow-repeats`.
The tests are `TestAFileHasEachLineOnceThoughTailIsKilled`, `TestTailRepeatsNoLineAfterSIGKILL` and `tail.TestEachLineIsPrintedOnceWhicheverSavesAreMade`.
