# `tail --cursors` repeats lines after SIGKILL (U15)

**Found** by a model that listed the known bugs of 94be405 from the journal and the code.

**How it showed.** The next run repeats up to a second's lines, with no label, as the manual says.

**Cause.** The place is saved after the lines are written.

**Why no fix exists.** Take a run that is killed just before it writes a line to its pipe, and one that is killed just after. The file and the cluster are the same in both, and a pipe cannot be asked what it has carried.
The next run must print the line in the first case, and must not in the second. Repeating is the safer error. Saving after each batch would only narrow it, at a sync for each.
Saving a limit ahead would let the next run label possible repeats, but it would also label thousands of new lines, which a program that drops replays would lose.
A reader can discard repeats by `shard` and `offset`, or use `--subscription`.

**Test.** `TestTailRepeatsNoLineAfterSIGKILL` is expected to fail.

**Fixed since.** The next run [reads the output back](../tail-reads-back.md), and leaves out the lines that it finds, so the last save is no longer needed. If the output was a pipe, it refuses to go on without `--allow-repeats`.
The tests are `TestAFileHasEachLineOnceThoughTailIsKilled`, `TestTailRepeatsNoLineAfterSIGKILL` and `tail.TestEachLineIsPrintedOnceWhicheverSavesAreMade`.
