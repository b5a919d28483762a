# A consumer from before erasures took an erased reading for an empty one (U14)

**Found** by a model that listed the known bugs of 94be405 from the journal and the code.

**How it showed.** The manual warned of it, and nothing prevented it.

**Cause.** Such a consumer ignores the field `erased`.

**Fix.** It is also from before splits, and so does not set `follows_splits`. A shard that lists an erasure now ends such streams with `FAILED_PRECONDITION`, and refuses them before any claim.
That also stops a program that knows of erasures and leaves the flag out, against the manual. One test did so, and now sets it.

To refuse the erasure instead would have missed a consumer that was down at the time.

**Test.** `TestAReaderFromBeforeErasuresIsStoppedByOne`.

**Open, as `U14-replay-to-earlier-consumer`.** `Replay` has no such flag. The clients of d50e014 and 94be405 both send only a span, and can have the same credential. The first must be refused an erased reading's place, and the second must be given it, so no rule suits both.
`TestAReplayFromBeforeErasuresIsStoppedByOne` is the expected failure.

**A second attempt.** A review proposed a flag, without which a replay ends at an erased reading. But 0.5's client sends none, and must go on working. Its subscriptions replay by themselves after a failover, and would end. Its `--replay` could never settle such a span.
These were checked against the source of both clients:

- Their requests, TLS settings and versions of gRPC are the same, and `consumers replay` makes no earlier call that differs.
- If the erased places are left out, both fail, since each checks that a batch's offsets follow on.
- A flagged stream from the same credential proves nothing in time: a replay may be a process's first stream, or go to another node.

So the issue stays. `ReplayRequest` now has `passes_erased`, which this release's client sets, so that the first release which owes 0.5 nothing can require it.
