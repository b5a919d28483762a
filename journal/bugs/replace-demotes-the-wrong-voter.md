# With two of five nodes down, `cluster replace` can take the vote of the other

**Found** by a model, as a tester of release 0.6.

**What it takes.** Two nodes of five that are down, of which the one with the higher id is replaced, and a copy that takes over 10 s.

**How it showed.** `cluster replace 5` never ends, and says only "1 of 3 groups are in place". The barred node 5 keeps its vote, and node 4, which is merely down, has lost its own. If the power then fails and all five nodes start, every shard waits for the barred node.

**Cause.** `View.Next` demoted the first dead voter by id, whether or not it was placed.

**Fix.** A voter that is not placed, and does not follow, goes first. It need not count as dead yet, since the two may have failed at different moments. [The order of changes](../order-of-changes.md) has the argument and the cost.

**Test.** `TestEveryChangeEndsAndOutlivesWhatBothLayoutsDo`, and `TestFinds/replace-demotes-the-wrong-voter`.
