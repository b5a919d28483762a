# The first of two replacements never ends while a split is under way

**Found** by a model, as a tester of release 0.6.

**What it takes.** Rarer. Two nodes of five are lost during `cluster split`. It also showed after an accepted loss, where the manual says to run `cluster replace` "for each in turn".

**How it showed.** The new node has all its replicas, but the command stays at "1 of 37 groups are in place". The split waits for the second lost node, whose replacement is to come after this command.

**Cause.** `movesOf` counted a splitting shard and its pending children as unsettled, although the split waited for a node whose replacement was to be the next command.

**Fix.** While a dead node stays placed, a splitting shard is in place once its replicas are, and children that have not begun have nothing to move. The command says which node the splits wait for.
Every such command now also names a node that is behind, or a dead one for whose sake a voter stays.

**Test.** `TestMovesDoNotWaitForASplitThatWaitsForADeadNode`, `TestMovesNameTheNodeThatTheyWaitFor`, and `TestFinds/replace-waits-for-a-split`.
