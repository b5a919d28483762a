# A renewal takes a kept frame past a handover, and so past the former holder's erasure

**Found** by a model, in the [check of renewals](../runs/check-of-renewals-0.7.md), on a shard's own code. It also shows without the rule `FlaggedRenewals`.

**How it shows.** A meter's frame is kept, and its keys pass to an heir whose session waits for the operator. The frame is renewed, and the first meter is then erased. If the operator answers before the frame expires, it is delivered as the heir's reading.

**Promise.** docs/meters.md says that frames which were waiting for an erased meter's keys are never delivered.

**Cause.** The list of erasures tells the two meters' frames apart by their offsets, and a renewal gives a frame one from after the handover. [The flag](renewal-undoes-an-erasure.md) is set only if an erasure has already come.

**Fix.** From level 7, a renewal also flags a frame that came before a handover at its address.

**What is left.** An erasure over three days after the handover finds no row of the former holder, and so leaves no cutoff at that address. That is the cause of [removal-hides-reports-from-erasure](removal-hides-reports-from-erasure.md) too.

**Tests.** `TestARenewalTakesNoFramePastAHandover` in `internal/shard`. `TestAnErasureLongAfterAHandoverTakesTheFramesThatStillWait` is expected to fail.
