# An erasure spoiled its meter's repairs for ten minutes

**Found** by a model that tested erasure on 03410128, as real processes.

**How it showed.** Frames that were rebuilt 6 s after an erasure were not kept. And once the meters were registered again, copies with a damaged address got `noise`, although their readings were delivered.

**Cause.** The search's groups know nothing of erasures, so a leader ignored all that they said of a meter for ten minutes after one.

**Fix.** Rebuilt frames are kept, and [the shard covers those from earlier copies](erased-frame-rebuilt-again.md).
A finding does not say when it was made, and its age would be wrong by its time in transit. So a leader that distrusts one refers the copy to the meter's own leader, which has forgotten all from before the erasure, and takes that one's word. That needs level 4.

**Cost.** For ten minutes after an erasure, each such copy of that meter takes two more messages.

**Test.** `TestAFindingFromAfterAnErasureCounts` and `TestNoLeaderVouchesForAMeterThatIsBeingErased`.
