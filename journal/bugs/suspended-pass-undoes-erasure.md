# A second pass that was suspended for days undid an erasure

**Found** by seed 87008730 of `TestFiveReplicas/two`, on 2ef0d039.

**How it showed.** A round read a damaged copy, its meter was erased, and every machine was suspended for a week. When the meter was registered again, the reading was delivered.

**Cause.** The round went on to offer what it had read. The first guess was that its request lacked `AfterErasure`, but a trace showed that it had it. That makes the erasures of the last three days cover a kept frame, and this one was a week old.
A replica gives out such a report only if it is under two days old, which leaves a day for the rest. Nothing held a round to that.

**Options.** Every listed erasure could cover such a frame. But each frame would then keep the oldest erasure listed for three more days, so a cluster with daily erasures might never forget one.

**Fix.** A round offers nothing once `hosted.PageLasts`, 12 hours, has passed since it began. The next round reads again.

**What remains.** A suspension of days that begins in the moment between an offer and its log entry would still do the same. [Epochs](../erasure-epochs.md) have since ended that.

**Test.** `secondpass.TestARoundOffersNothingThatItReadBeforeALongSuspension`. The seed passes with the fix alone, but its earlier leaps then give another run, so that proves little.
