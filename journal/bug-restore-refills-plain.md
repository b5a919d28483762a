# A restore refills `plain`'s buckets (open)

**Found** by a model that tested the risk budget on bb23cacf, as real processes. 94be405 has it too.

**How it shows.** Two shards paid for about 1,170 failed trials after a backup, and for as many again after its restore. At worst that is a new cluster's opening balances, 0.000043, which the cap has no room for.

**Cause.** The buckets are in the shard's state, so they go back with it.

**Why it is open.** A restored cluster cannot tell a history in which the buckets were emptied after the backup from one in which they were not. So only empty buckets are safe.

**What was tried.** Empty buckets, in the budget of one shard in 48 that gets its whole surplus and has no failure to pay for. It could believe no `plain` frame for 98 minutes.
One from a station that also hears a stranger at the address was not believed by itself for 117 hours, and a frame is kept for 72. So every restore would stop all `plain` meters, and could lose readings, to avoid at most 4.3% of one year's cap.

**Test.** `shard.TestARestoreRefillsNoBucketOfPlain` is an expected failure.
