# The first of two replacements never ends while a split is under way

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Rarer. Two nodes of five are lost during `cluster split`. It also showed after an accepted loss, where the manual says to run `cluster replace` "for each in turn".

**How it showed.** The new node has all its replicas, but the command stays at "1 of 37 groups are in place". The split waits for the second lost node, whose replacement is to come after this command.

**Cause, mostly from reading.** `movesOf` (internal/ops/provision/moves.go) counts a splitting shard and its pending children as unsettled, whatever the command.

**What would be right.** End once the replicas have moved, or say what the split waits for.

**Test.** `experiments/finds`: `TestFinds/replace-waits-for-a-split`, which is expected to fail.
