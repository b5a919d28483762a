# A restored former member uses up a group's one bad disk (L18)

**Found** by a model that listed the known bugs of 94be405 from the journal and the code.

**This bug is open, and no fix exists.**

**How it shows.** A group moves from nodes 1, 2 and 3 to nodes 4 and 5, while node 3 is away. Node 1 is restored from a backup, node 2 is wiped, and the three start where they cannot reach the others. They elect a second leader.

**Why no rule helps.** Those three then hold exactly what they would had the group never moved, all lost power, and node 2 lost its disk. [The guarantee](../../docs/replication.md#the-guarantee) requires them to go on in that case, and no message
tells the two apart. The stored topology is no witness, since it is restored with the disk. To wait for the metadata group only moves the question to that group. The same argument covers a node that missed a `vouch`: it was away, and so holds what it would have held without one.

`TestRestoredFormerMembersLookLikeAPowerCut` plays both histories from one seed. The three disks are the same byte for byte, and no mark outlives either. So every rule gives both the same answer.

**What was tried.** With a rule that a blank vote never counts, the staged case elects nobody. But a group then never recovers from a power cut that cost one disk, and `TestRandomFaults`, `TestRandomMoves` and five older tests stick.
Nor would it end the bug, since the second former member can be restored as well as wiped, and then no vote is blank.

**What to do.** Wipe the data directory of a node whose shards have moved, and never restore it.

**Test.** `TestARestoredFormerMemberElectsNobodyBesideAWipedOne`, an expected failure.
