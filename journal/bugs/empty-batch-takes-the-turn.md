# Behind a tight limit on the rate of requests, `forward http` can post only empty batches

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Plain use, with nginx's `limit_req` at 5 requests a second and no `burst`, which is its default.

**How it showed.** With `--discards-repeats`, the receiver gets 24 empty batches and 0 of 200 readings in 90 s, though one request could carry them all. Without the flag, at 10 requests a second, 6 of 3,000 readings arrived in 60 s and 23 went into doubt. A receiver that takes one request in 6 s, and answers the rest with 429 and `Retry-After`, got 0 of 3,000 in 60 s. Those two were run once each.

**Cause, mostly from reading.** After each refusal, `Receiver.Connect` in `internal/forward/webhook/receiver.go` waits, and then posts an empty batch. That uses up the one request that the limit allows, and the reading that follows at once is refused again. Each new `conn` also begins again with one reading.

**What would be right.** After a refusal that asks for patience, make the next request the batch itself, at the size that it had. With `--discards-repeats` no empty batch is needed at all.

**Test.** `experiments/finds`: `TestFinds/empty-batch-takes-the-turn`, which is expected to fail.
