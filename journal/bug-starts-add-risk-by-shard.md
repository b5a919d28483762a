# Each start adds risk for every replica

**Who found it.** A reviewer, which was a model, while it checked the risk's arithmetic on 7e19c7aa. 94be405 has it too.

**How it showed.** With 384 shards on three nodes, the 6,000 starts that the manual allows give 0.00106 a year.

**The cause.** Only `plain`'s opening balances shrink past 48 shards.

**The fix.** None yet, for lack of time. The balances for tags should shrink likewise, by the part that the shard has when it starts.

**The test.** `verify.TestAStartAddsNoMoreRiskWithManyShards` is an expected failure.
