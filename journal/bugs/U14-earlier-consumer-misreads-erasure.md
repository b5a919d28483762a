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
