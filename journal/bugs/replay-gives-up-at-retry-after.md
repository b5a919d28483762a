# `forward http --replay` gives up at a `Retry-After` of over 5 s

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

[The tester's notes](../runs/testers) have its cause.

**Test.** `experiments/finds`: `TestFinds/replay-gives-up-at-retry-after`, which is expected to fail.
