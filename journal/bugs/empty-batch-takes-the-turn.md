# Behind a tight limit on the rate of requests, `forward http` posted only empty batches

**Found** by a model, as a tester.

**How it showed.** Behind nginx's `limit_req` at 5 requests a second, a receiver with `--discards-repeats` got 24 empty batches and none of 200 readings in 90 s. One that took a request in 6 s, and refused the rest with 429, got none of 3,000.

**Cause.** After each refusal, `Connect` posted an empty batch, which used up the one request that the limit allowed. Each connection also began again with one reading, and batches grew only if no shard's was refused.

**Fix.** After a refusal for now, the next connection posts no empty batch, and keeps the size of its batches. That grows with any batch that is taken, and is halved if none was, since a limit may count readings. With `--discards-repeats`, a bare 503 within a second of a delivery counts as such a refusal. Without the flag a bare 503 still puts its batch in doubt, since a proxy also gives one when the server behind it has stored the batch and died. The manual says to have the limit answer 429.

**Cost.** A standby's challenge is answered up to a second later after a refusal. A new name whose receiver says "not now" is registered, and waits.

**Test.** `webhook.TestABacklogPassesATightLimitOnRequests`, and `TestFinds/empty-batch-takes-the-turn`.
