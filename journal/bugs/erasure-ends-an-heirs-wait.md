# An erasure let the waiting frames of its meter's heir expire

**Found** by a model, in the [check of renewals](../runs/check-of-renewals-0.7.md), on a shard's own code.

**How it showed.** Keys passed to another meter, whose session was then suspended. The former holder was erased while the heir's frames waited. They expired, and the operator's answer delivered nothing.

**Promise.** docs/meters.md spares the frames that have come since a handover.

**Cause.** The shard renews a frame from before an erasure at its address only if [the leader says whose it is](erasure-ends-a-neighbours-wait.md). The leader did so only for a frame from before a mark's clock, and the former holder's mark has the clock of the handover.

**Fix.** The leader also names the session of a frame that was surely heard after the times of all marks at its address. To name it for every frame there was tried first, but that kept [a frame of the erased meter](renewal-passes-a-handover.md) for good.
A frame whose time is a guess still counts as the erased meter's, as the manual says.

**Tests.** `TestAnHeirsFramesWaitThoughTheFormerHolderOfItsKeysIsErased` and `TestAnHeirsWaitKeepsNoFrameOfTheErasedHolderOfItsKeys` in `internal/core/shard` both failed without the fix.
