# Two bad disks undid a growth that a node had missed

**Found** by a model, as a tester of layouts.

**How it showed.** A cluster grew to five replicas while a node was down. That node, a restored disk and an empty one then elected a leader, and 10,000 of 14,000 acknowledged readings were gone.

**Cause.** The absent node still had the membership of three, in which those three votes are unanimous.

**Fix.** The fifth vote waits until all five have stored the membership of four, and `cluster replicas 5` waits for the fifth vote. [Who may vote](../who-may-vote.md) has the argument, and what else was tried.

**Cost.** A growth does not end until the absent node is back or replaced. Its groups have four voters meanwhile.

**Tests.** `replica/simulation`: `TestTwoBadDisksDoNotUndoAGrowth` and `TestRandomFaultsDuringAGrowthAndTwoBadDisksAfterIt`. `ops/provision`: `TestAGrowthIsNotDoneWhileADeadNodeLacksItsVote`.
