# An aged reading was called erased, and a resent frame outlived an erasure (U10)

**Found** by the simulation's single-fault seeds 30657661 and 30677553, which both fail on 94be405. A model listed them as known bugs.

**How it showed.** In the first, a reading of a meter that was never erased came as erased just after a restart. In the second, a frame from before an erasure was delivered after it.

**Cause.** The first was put down to the harness, wrongly. Once an erasure is forgotten, every record below its floor was called erased, and the feed began to refuse them only at the next summary.

In the second, a trace shows that the frame was heard at 6.2 s and had all its verdicts before the erasure began at 7.2 s. Its station then sent it again, and the meter was registered again at 8.6 s, with that counter unused.

**Fix.** A read below the floor gives `OUT_OF_RANGE`, and the oldest record is never below it. With only that change, 94be405 passes the first seed.

The second stays. A report that arrives after an erasure is new data, as the manual says. Only its station's word on how long it waited could date it, and to drop frames on that word would lose new readings after a wrong clock.
A frame that was heard before the erasure gives the very same report as one that was heard after it, and was spooled while its gateway rebooted with its clock ahead. The second must be delivered, since no promise depends on the time of day.

A paused node does the same, as a model that tested the core found on real processes. In a repeat of that run, a report was sent 0.3 s after a node was paused for 12 s, and was acknowledged 0.3 s later.
Its meter was erased during the pause. Four seconds after the pause, the report got two more verdicts, as `unknown_meter`, and those were served. No fix for that case was tried.

**Test.** `TestRecordsBelowAForgottenErasureAreNotCalledErased`. `TestAFrameFromBeforeAnErasureIsNotDeliveredAfterIt` is expected to fail.
