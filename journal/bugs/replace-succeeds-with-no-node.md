# `cluster replace` succeeded though the new node had never run

**Found** by a model that tested the operator's tools on 94be405.

**How it showed.** If installing the new machine took over ten minutes, or one minute for `cluster add`, the command said that all groups were in place, and exited with 0.

**Cause.** The cluster marks a silent newcomer dead, and the wait leaves dead nodes out.

**Fix.** The commands that bring in a node go on waiting until that node answers and is active again. That also holds before `replace` removes an old node that is still up.

**Test.** `TestTheMovesAreNotDoneBeforeTheNewcomerRuns`.
