# A split's children could end up on one disk (L16)

**Found** by a model that listed the known bugs of 94be405 from the journal and the code.

**How it showed.** It was not seen in any run. If the children had no leader until the log filled a quarter of the disk, the parent's log was cut. A member that held the entry of the split could then be taken past it by a snapshot.

**Cause.** The log is shared, so keeping the parent's entries meant keeping every group's.

**Fix.** In place of that checkpoint, the parent copies its own entries since its last one to the head of the log, in one record of the usual form. The rest of the log can then go, however long the children wait.

Sending the children's checkpoints before the parent's snapshot would need a new exchange, for groups that have no leader. Never cutting the log would let one waiting split fill the disk for all shards.

**What stays.** The record may have at most 64 MB and a sixth of the disk, or one segment if the disk is full. Several records would not be atomic, and a crash between them would lose entries. A parent with more entries than that since its last checkpoint
is still cut. Its share of the log is usually some 10 MB.

**Test.** `TestAParentKeepsTheEntryThatBeganItsChildrenHoweverMuchIsLogged`.

**Open, as `L16-children-on-one-disk`.** `TestAParentKeepsThatEntryThoughItsOwnLogIsTooLongToCarry` is the expected failure for a parent that is still cut.
