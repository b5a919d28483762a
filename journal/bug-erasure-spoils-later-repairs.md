# An erasure spoiled its meter's repairs for ten minutes (partly open)

**Found** by a model that tested erasure on 03410128, as real processes.

**How it showed.** Frames that were rebuilt 6 s after an erasure were not kept. And once the meters were registered again, copies with a damaged address got `noise`, although their readings were delivered.

**Cause.** The search's groups know nothing of erasures, so a leader ignored all that they said of a meter for ten minutes after one.

**Fix.** Rebuilt frames are ignored for only 4 s now, since [the shard covers those from held copies](bug-erased-frame-rebuilt-again.md).

**What remains.** The wrong verdict, which loses no reading. A finding does not say when it was made, and that was not added for want of time.

**Test.** `TestAFindingFromAfterAnErasureCounts` is expected to fail.
