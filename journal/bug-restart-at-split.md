# The children of a split waited after a mere restart

**Found** by reading (T4), and shown by a model that tested the known bugs on 94be405.

**How it showed.** One process restarted as a shard was sealed, and another node was lost. The children elected nobody, and `status` said that every shard took reports.

**Cause.** A child had no mark before its first record. The answer of `status` was [another bug](bug-T4-status-hides-waiting-children.md).

**Fix.** A parent gives each child a mark as it applies the entry, unless that child has ever been started on the machine, or has promised anything. The child's own rosters then judge it like any other.
They would not name a life that began the child as trusted, on another machine or before a restore. So a restarted parent gives the mark only if its own was proven in the very term of the entry, which leaves no room for such a life.

The suggested fix was to trust the child of any intact parent. But a parent can have caught up on a restored disk while its child has not.

**Test.** `TestAProcessRestartsAtASplitAndAnotherNodeIsLost`. `TestAMarkFromBeforeASplitIsJudgedByTheChildren` and `TestOnlyAMarkOfTheEntrysTermPassesToAChild` guard its safety.

**What is left.** A node that fails just before the entry, and is away for so long that it needs the parent's snapshot, gets no marks for the children. A snapshot does not say which term the entry had.
If another node is lost before it has caught up, they wait (`TestANodeThatMissedASplitStandsInAtOnce`, an expected failure). So they do if it restarts a second time between catching up and applying the entry, or a third time before it has caught up.
