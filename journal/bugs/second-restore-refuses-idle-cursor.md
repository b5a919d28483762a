# A second restore refused the cursor of a reader that had read nothing in the first

**Who found it.** A tester, which was a model, found it on real processes of 001dc447, while it tested the operator's tools.

**How it showed.** `tail --cursors` connected to a restored cluster in which one shard got no reading. After the same backup was restored again, it failed at every run.

**The cause.** An empty batch moved its cursor to the new era. The witness stores a cursor only with a reading, so the second restore knew nothing of that era.

**The fix.** `tail` too now moves a cursor to a new era only with a record, and the API's manual tells other readers to do so.
Having the witnesses store the jump was rejected: a table that had only looked at a cluster from an older backup would then lose its place in a newer one. The node's empty batch must still jump, since readers find an undone split by that.

**The test.** `tail.TestACursorJumpsOnlyWithARecord`.

A reader that first meets a shard in the lost restore has no earlier cursor to keep, and needed [a later fix](first-cursor-refused-after-second-restore.md).
