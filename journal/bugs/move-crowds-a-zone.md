# A move put two of three voters in one zone

**Found** by a model that tested the core on 94be405.

**How it showed.** Two nodes were added, in zones a and b, and the second was installed first. It took the votes of the node in zone a, and the loss of zone b stopped three shards.

**Cause.** A leader swapped the first newcomer that was ready for the first voter that was leaving.

**Fix.** It picks a pair that leaves the voters in as many zones as they are now, or will be in the end. If the right voter is the leader itself, it hands over first. Pairing by slot would not do, because a placement is reordered to put its leader first. A dead voter is still replaced by any newcomer.

**Test.** `TestAMoveKeepsAVoterInEachZone`. `TestRandomFaults/restored` draws zones, to show that every move ends.

**What is left.** `status` judges zones by the placement. It does not warn while a newcomer from another zone stands in for a dead voter. That breaks no promise, since a node has already failed then, and `status` says that another failure may stop service.
