# A node that failed as a subscription began put its first readings in doubt

**Found** by a tester, which was a model, while it tested the Go client and the commands that read on 94be405.

**How it showed.** The holder never failed, and was never given 10,110 of 30,000 readings.

**Cause.** Until a shard's first batch had come, the client took the shard anew. It could not tell what its own first stream had been granted from an earlier holder's doubts.

**Fix.** It first takes the shard with `stopping`, which grants nothing and so is safe to repeat. Only then does it ask for readings, as a resumption. That costs one more commit a shard at each start, and works with nodes of 94be405.

**Test.** `TestARunToTheEndMissesNothingAndLeavesNothingInDoubt`.
