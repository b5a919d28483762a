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

**A third attempt, at level 5, which was undone.** The clients of 0.5 are owed everything only until the upgrade is final. From then on, a replay without the flag fails if it comes to an erased reading, and names that reading, so that it can be settled.
That also stops a client of 0.5, which would have been right. It loses nothing by that, and it takes a replay of the erased meter's own reading. To refuse every such replay in a shard that lists an erasure would have ended its subscriptions at most failovers.

**Why it was undone.** A program that follows the manual of 0.5 must go on working after the upgrade is final too, unless its users gain. They gained nothing here: its subscription would end for good, after an erasure and a failover.
A model that tested the change looked for another way to tell the two clients apart. A flagged stream on the same connection fails for the reason above, and so does a mark on the consumer's name, since a replay names no consumer.
So the issue is listed again, with its expected failure.
