# A slow reader missed a parent that a restore had opened again

**Who found it.** A model found it on e74a7c1b, while it repeated the Go client's tests under load.

**How it showed.** `TestAReaderGoesBackToAParentThatARestoreHasOpenedAgain` failed once in about ten runs, with "there is no such shard". Its restore had come after the parent's last batch was sent, and before a child's first. When that order was staged with a second split, the reader went on in the children, and missed the parent's new readings without a word.

**The cause.** A reader goes back to the parent when a child is gone or jumps to a new era. It did so only for a child that had already sent a batch. But a parent's last batch may wait for a long time behind a slow handler.

**The fix.** If a child's first answer is a jump, or says that there is no such shard, the reader asks the parent whether it still ends at its cursor. A restore makes the parent's offsets jump, so the reader goes back only if there has been one, and cannot loop. It costs one short stream for each child that rightly begins in a later era.

A first fix went back whenever the handler had had records of the parent. That left a reader that resumed at the parent's end.

**The tests.** That test now has the restore come at each of three moments, and the two cases at the parent's last batch fail without the fix. So does `TestAReaderThatResumesAtAParentsEndGoesBackToItAfterARestore`. `TestAChildMayBeginInALaterEraThanItsParentEnds` covers a jump with no restore.
