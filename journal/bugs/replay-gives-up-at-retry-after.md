# `forward http --replay` gave up at a `Retry-After` of over 5 s

**Found** by a model, as a tester.

**How it showed.** The replay exited with 1 at one 429 with `Retry-After: 10`, and the rest stayed in doubt.

**Cause.** `deliver` gives a batch back rather than wait over 5 s, and a replay took that for a failure.

**Fix.** The refusal is a `forward.BusyError`. A replay waits it out, logs that, and goes on with the readings that were not taken.

**Cost.** A replay now waits for as long as the receiver stays busy.

**Test.** `forward.TestAReplayOutwaitsABusyReceiver`, and `TestFinds/replay-gives-up-at-retry-after`.
