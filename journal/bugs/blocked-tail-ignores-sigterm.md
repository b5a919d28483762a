# `tail` ignores signals while its pipe's reader has paused

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

[The tester's notes](../runs/testers) have its cause.

**Test.** `experiments/finds`: `TestFinds/blocked-tail-ignores-sigterm`, which is expected to fail.
