# Streams had no bound (H5)

**Found** by the models that measured [stalled consumers](../stalled-consumers.md) and [checked the fifth release](../runs/fifth-release-check.md). A tester, which was a model, met it again on 94be405.

**How it showed.** One consumer's 3,000 streams took a node to 3.3 GB. Apart from that, a node once hung up on a sound reader with 220 streams.

**Cause.** Each shard of a stream has a goroutine and buffers, which no budget counted. And the budget for waiting batches evicts its oldest holder, however briefly that has waited.

**Fix.** A node limits those followers for each credential, and in all. It refuses with `UNAVAILABLE`, which every release's client retries at another replica.

**Cost.** A consumer past the limit waits until some stream ends.

The sound reader had another cause. Each stream checked that there was room for a large batch, then waited for a core, and counted the batch only once it was filled. So hundreds counted on the same room.
A stream now holds the memory first. With stand-ins for consumers, over 200 of 340 streams were cut off before, and now none of 500.

**What is left.** With 700 streams blocked at one node, about 100 are still cut off. They resume, and lose nothing. Until a consumer reads again, one that is slow looks the same as one that has stopped for good, and each blocked stream holds a batch.
So with bounded memory, some number of them must make the node cut one off or keep another waiting. Waiting would let consumers that have stopped hold up those that read.

**Tests.** `TestHundredsOfStreamsThatCatchUpTogetherAreNotCutOff`, and those in `internal/server/feedserver/quota_test.go`. The last of those is expected to fail, as `H5-reader-cut-off`.
