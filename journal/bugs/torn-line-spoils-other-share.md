# Killing one share of `tail` cost another share a line

**Found** by a model, as a tester of the clients.

**How it showed.** Two shares appended to one file, and one was killed in the middle of a write. The other's next reading was joined to the torn line, and was never printed again.

**Cause.** A torn line was ended only as a run started.

**Fix.** Each batch looks at the file's last byte, under a lock on the file. That costs four system calls a batch. A share that is paused in a write holds up the others on that file [for about 2 s](tail-hangs-under-flock.md).

**Test.** `ops/tail`: `TestALineThatAnotherShareHasTornSpoilsNoOther`.
