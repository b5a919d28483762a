# `tail --cursors` repeats lines after SIGKILL (U15)

**Found** by a model that listed the known bugs of 94be405 from the journal and the code.

**How it showed.** The next run repeats up to a second's lines, with no label, as the manual says.

**Cause.** The place is saved after the lines are written.

**Fix.** None. A write to a pipe and a save of the file cannot be one step, so a kill between them must repeat or skip a line. Saving after each batch would only narrow that, at a sync for each.
Saving a limit ahead would let the next run label possible repeats, but it would also label thousands of new lines, which a program that drops replays would lose.
A reader can discard repeats by `shard` and `offset`, or use `--subscription`.

**Test.** `TestTailRepeatsNoLineAfterSIGKILL` is expected to fail.
