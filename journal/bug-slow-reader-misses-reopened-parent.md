# A slow reader missed a parent that a restore had opened again

**Who found it.** A model found it on e74a7c1b, while it repeated the Go client's tests under load.

**How it showed.** `TestAReaderGoesBackToAParentThatARestoreHasOpenedAgain` failed once in about ten runs, with "there is no such shard". Its restore had come after the parent's last batch was sent, and before a child's first. When that order was staged with a second split, the reader went on in the children, and missed the parent's new readings without a word.

**The cause.** A reader goes back to the parent when a child is gone or jumps to a new era. It did so only for a child that had already sent a batch. But a parent's last batch may wait for a long time behind a slow handler.

**The fix.** If the handler had records of the parent, a child's first answer is doubted too. The reader cannot loop, since each such return needs new records of the parent. It costs one reopening of the reader's streams where a child rightly begins in a later era. A reader that gets no records of the parent still believes the child, for which a restore and a split would have to fall between two of its calls.

**The test.** That test now has the restore come at each of three moments. The two cases at the parent's last batch fail without the fix.

**Open, as `slow-reader-misses-reopened-parent`.** `TestAReaderThatResumesAtAParentsEndGoesBackToItAfterARestore` is the expected failure for a reader that gets no records of the parent.
