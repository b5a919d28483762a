# Some failed `plain` trials were not charged (V5)

**Found** by a model that listed the known bugs of 94be405 from the journal and the code.

**How it showed.** No wrong reading was seen. A forged frame whose MIC matched by chance would have been believed beside any frame of its meter that waited.
One that failed was charged only beside the highest such frame, and only once the log had that counter. So the cap did not count all of the risk.

**Cause.** A match set off a look at all the frames of its address, and a failure did not.

**Fix.** A failure now sets off the same look, and pays in it. When a meter's first waiting match is noted, its address gets one more look, for the failures that came meanwhile.

The first form of this looked only where a match waited. A reviewer, also a model, showed that this was worse than the leak: that look could deliver the waiting match itself, whose failure would never have been charged. It also found that a paused leader kept surplus which its successor had earned too.

**Cost.** Each unverified `plain` frame at a registered address adds a step to the log and a look, within the leader's limit of CPU for kept frames.

**Test.** `TestAFailureBesideAnyFrameThatWaitsIsCharged`, `TestAFreeTrialThatCanDeliverIsCharged` and `TestALeaderThatWasPausedKeepsNoSurplusOfThatTime`.
