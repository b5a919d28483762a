# A split's children could end up on one disk (L16)

**Found** by a model that listed the known bugs of 94be405 from the journal and the code.

**How it showed.** It was not seen in any run. If the children had no leader until the log filled a quarter of the disk, the parent's log was cut. A member that held the entry of the split could then be taken past it by a snapshot.

**Cause.** The log is shared, so keeping the parent's entries meant keeping every group's.

**Fix.** In place of that checkpoint, the parent copies its own entries since its last one to the head of the log, in one record of the usual form. The rest of the log can then go, however long the children wait.

The record may have at most 64 MB and a sixth of the disk, or one segment if the disk is full. Several records would not be atomic, and a crash between them would lose entries.
A parent with more than that was at first still cut. It now stays where it is, and the node warns that its log grows. The other groups go on making checkpoints.

A member with a gap cannot apply the entry, but can pass it on. It therefore gets its snapshot only once every whole voter has the entry.

**Cost.** If such a split waits until the disk is full, that node refuses reports for all its shards. A parent's share of the log is usually some 10 MB, so this mainly concerns clusters of one or two shards.

**Tests.** `TestAParentKeepsTheEntryThatBeganItsChildrenHoweverMuchIsLogged`, `TestAParentKeepsThatEntryThoughItsOwnLogIsTooLongToCarry` and `TestNoGapIsFilledPastASplitThatOneWholeLogHas`.

**It stayed open, as `L16-children-on-one-disk`.** One follower fails, the other skips, and the leader makes a checkpoint, all between its finding them ready and its applying the entry. Neither follower can then reach the entry through a log.
The two changes above were tried on that case, and do not help, since the log is cut before the parent knows of any children. Refusing both snapshots leaves the children on one disk for good, as the planted bug "a parent sends no snapshot until its children have leaders" shows.
Sending the children's checkpoints first would need a new exchange, for groups that have no leader. `TestASplitThatFollowsAGapAndACheckpointReachesTwoDisks` is the expected failure.

**Ending.** It is fixed, since [a leader beside a gap makes no checkpoint](../checkpoints-wait-for-backing.md). The follower that was away gets the entry from the log, and that test is an ordinary one.
