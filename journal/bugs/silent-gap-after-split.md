# A reader that began after a split could skip a child's readings in silence

**Found** by a tester, which was a model, while it tested the Go client and the commands that read on 94be405.

**How it showed.** `tail --from oldest` stalled behind its pipe for longer than the history. It left out 2,000 readings from the middle, and exited with 0.

**Cause.** A reader that began in a sealed shard began each child at whatever was oldest when it got there.

**Fix.** It now asks each descendant for its oldest record before it hands over the parent's first batch. A child that begins after 0 gets an empty batch with that cursor. The reader then gets those records, or `OUT_OF_RANGE`.

The tester suggested giving the children's cursors before the parent's. That would lose data: a child's cursor alone means that nothing of the parent is needed, so a crash in between would skip the parent.
They come just after the parent's first batch. A crash in that gap gives an error, and only if a child has been trimmed while its parent has not.

**Test.** `TestAChildsReadingsDoNotExpireInSilenceWhileItsParentIsRead`. Two older tests said that no batch of a child comes before its parent's last. They now say that of readings.
