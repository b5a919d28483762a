# The children of a split waited after a mere restart

**Found** by reading (T4), and shown by a model that tested the known bugs on 94be405.

**How it showed.** One process restarted as a shard was sealed, and another node was lost. The children elected nobody, and `status` said that every shard took reports.

**Cause.** A child had no mark before its first record. The answer of `status` was [another bug](T4-status-hides-waiting-children.md).

**Fix.** A parent gives each child a mark as it applies the entry, unless that child has ever been started on the machine, or has promised anything. The child's own rosters then judge it like any other.
They would not name a life that began the child as trusted, on another machine or before a restore. So a restarted parent gives the mark only if its own was proven in the very term of the entry, which leaves no room for such a life.

The suggested fix was to trust the child of any intact parent. But a parent can have caught up on a restored disk while its child has not.

**Test.** `TestAProcessRestartsAtASplitAndAnotherNodeIsLost`. `TestAMarkFromBeforeASplitIsJudgedByTheChildren` and `TestOnlyAMarkOfTheEntrysTermPassesToAChild` guard its safety.

**A node that needs the parent's snapshot** got no marks at first, since a snapshot does not say which term the entry had. But a machine that has reached its mark's term unsealed shows that the entry came later. So the children now get marks as the snapshot is installed,
if a leader's roster has confirmed the parent's. A replica that is only being dropped gives none, since the split may be still to come, on another machine. `TestANodeThatMissedASplitStandsInAtOnce` shows the wait, and without those conditions
`TestANodeThatSawASplitElsewhereGetsNoMarksWithItsSnapshot` fails.

**What is left.** After a restore or an accepted loss, such a child starts again as overruled, which voids a mark (`TestANodeThatMissedASplitStandsInAfterAnAcceptedLoss`, an expected failure). The children also wait if the node skips before its replay has reached the mark's term,
or restarts a second time between catching up and applying the entry, or a third time before it has caught up.

**What was tried for that.** A child that had promised nothing took its mark along into the lineage that overruled it, and the staged wait ended. But the child cannot tell its parent's lineage from one that its own node has begun since, on another machine, and no roster names that life.
A second staging had the node force the group elsewhere, and then return to its first machine as another node was lost. Acknowledged readings were lost in 6 runs of 6, and in none without the change, so it was dropped.
A sound fix needs the parent's snapshot to give the lineage of the birth, and was not built. Nothing was tried for the cases with further restarts.
