# A restore refills `plain`'s buckets (open)

**Found** by a model that tested the risk budget on bb23cacf, as real processes. 94be405 has it too.

**How it shows.** Two shards paid for about 1,170 failed trials after a backup, and for as many again after its restore. At worst that is a new cluster's opening balances, 0.000043, which the cap had no room for.

**Cause.** The buckets are in the shard's state, so they go back with it.

**Narrowed.** The income is now [a tenth lower](bursts-pass-the-cap.md), so the cap of 0.001 has room for two restores in any year. Only a third can pass it, if stations emptied every bucket before each, and spent all the income too.

**Why it is open.** One backup can be restored any number of times, and each cluster knows nothing of the others, so no fixed room is enough. A restored cluster cannot tell a history in which the buckets were emptied after the backup from one in which they were not. So only empty buckets are safe.

**What was tried.** Empty buckets, in the budget of one shard in 48 that gets its whole surplus and has no failure to pay for. It could believe no `plain` frame for 98 minutes.
One from a station that also hears a stranger at the address was not believed by itself for 117 hours, and a frame is kept for 72. So every restore would stop all `plain` meters, and could lose readings, to avoid at most 4.3% of one year's cap.

**Test.** `shard.TestARestoreRefillsNoBucketOfPlain` is an expected failure.
