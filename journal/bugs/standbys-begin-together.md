# Two standbys that start about 0.6 s apart can both begin, and the one that is replaced leaves readings in doubt

**Found** by a model, as a tester of the fixes to standbys. It is open, and no fix has been tried yet.

**How it showed.** Both began in 5 of 12 starts, and in 3 of 12 on release 0.6. One run left 3,256 readings of a backlog in doubt.

**Cause, from reading.** `vacancyWatch.look` counts each one's turn from its own start, so the turn that its id gives can cancel the gap between the starts.

**Test.** `experiments/finds`: `TestFinds/standbys-begin-together`, which is expected to fail.
