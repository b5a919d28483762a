# `tail` repeated lines after its file was emptied

**Shown** on real processes by a tester, which was a model.

**How it showed.** Two shares appended to one file. One was killed, the file was copied and emptied, as `logrotate` does, and the other filled it again. The next run repeated 19 lines, and exited with 0.

**Cause.** A trail knew its file by inode and length alone. Any file has a length of 0, so a kill in a new file's first second needed no regrowth.

**Fix.** A trail also has a checksum of the start of the file's first line. For an empty file, the run saves that of the line which it is about to write. A kill just between the two gives a needless refusal, and never a repeat.

Reading found one more case. A write that failed part way, and could not be taken back, left lines beyond the cursors, and the last save still dropped the trail. It now keeps it.

**Tests.** `TestLinesThatCannotBeReadBackAreNotRepeatedUnasked` and `TestTheLinesThatAFailedWriteLeftAreNotRepeated`.
