# With two of five nodes down, `cluster replace` can take the vote of the other

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Two nodes of five that are down, of which the one with the higher id is replaced, and a copy that takes over 10 s.

**How it showed.** `cluster replace 5` never ends, and says only "1 of 3 groups are in place". The barred node 5 keeps its vote, and node 4, which is merely down, has lost its own. If the power then fails and all five nodes start, every shard waits for the barred node.

**Cause, mostly from reading.** `View.Next` demotes the first dead voter by id, whether or not it is placed. The other is then kept, since `View.complete` is false while a placed node is dead.

**What would be right.** Demote a dead voter that is not placed before one that is.

**Test.** `experiments/finds`: `TestFinds/replace-demotes-the-wrong-voter`, which is expected to fail.
