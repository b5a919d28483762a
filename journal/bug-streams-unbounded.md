# Streams had no bound (H5)

**Found** by the models that measured [stalled consumers](stalled-consumers.md) and [checked the fifth release](fifth-release-check.md). A tester, which was a model, met it again on 94be405.

**How it showed.** One consumer's 3,000 streams took a node to 3.3 GB. Apart from that, a node once hung up on a sound reader with 220 streams.

**Cause.** Each shard of a stream has a goroutine and buffers, which no budget counted. And the budget for waiting batches evicts its oldest holder, however briefly that has waited.

**Fix.** A node limits those followers for each credential, and in all. It refuses with `UNAVAILABLE`, which every release's client retries at another replica.

**Cost.** A consumer past the limit waits until some stream ends.

**What is left.** The sound reader can still be hung up on. It resumes, and loses nothing. Sparing young batches would either break the bound on memory, or make live readers wait behind stalled ones, so it was not tried.

**Tests.** Those in `internal/server/feedserver/quota_test.go`. The last is expected to fail, as `H5-reader-cut-off`.
