# An aged reading was called erased, and a resent frame outlived an erasure (U10)

**Found** by the simulation's single-fault seeds 30657661 and 30677553, which both fail on 94be405. A model listed them as known bugs.

**How it showed.** In the first, a reading of a meter that was never erased came as erased just after a restart. In the second, a frame from before an erasure was delivered after it.

**Cause.** The first was put down to the harness, wrongly. Once an erasure is forgotten, every record below its floor was called erased, and the feed began to refuse them only at the next summary.

In the second, a trace shows that the frame was heard at 6.2 s and had all its verdicts before the erasure began at 7.2 s. Its station then sent it again, and the meter was registered again at 8.6 s, with that counter unused.

**Fix.** A read below the floor gives `OUT_OF_RANGE`, and the oldest record is never below it. With only that change, 94be405 passes the first seed.

The second stays. A report that arrives after an erasure is new data, as the manual says. Only its station's word on how long it waited could date it, and to drop frames on that word would lose new readings after a wrong clock.
A frame that was heard before the erasure gives the very same report as one that was heard after it, and was spooled while its gateway rebooted with its clock ahead. The second must be delivered, since no promise depends on the time of day.

A paused node does the same, as a model that tested the core found on real processes. In a repeat of that run, a report was sent 0.3 s after a node was paused for 12 s, and was acknowledged 0.3 s later.
Its meter was erased during the pause. Four seconds after the pause, the report got two more verdicts, as `unknown_meter`, and those were served.

**Test.** `TestRecordsBelowAForgottenErasureAreNotCalledErased`. `TestAFrameFromBeforeAnErasureIsNotDeliveredAfterIt` is expected to fail.

## A paused node

**Cause.** Reports waited in its sockets, and it passed them on when it woke.

**Fix.** After a pause of over 2 s, a node ends the streams that were open before, and refuses what waits in its outboxes. None of that was acknowledged.
With only this, three of four runs on real processes still gave 51 to 81 late verdicts, where the old program gave 217. A node that has just fallen silent can be chosen as a go-between, so it now also declines that work for 2 s after such a pause. Twelve runs then gave none.

**What remains.** A message that a node had already queued for another when it was stopped is like one on a slow network, and so like the station's case.

**Tests.** `intake.TestReportsFromBeforeALongPauseAreNeitherStoredNorAcknowledged` and `routing.TestAGoBetweenPassesOnNothingThatWaitedOutItsPause`.

## A shard without a leader

**Cause.** A rebuilt frame whose copies another shard holds was taken to be at most 7 s old, which is how late a search may be. But its candidates can wait 8 s more for a leader, and a split began that time again.

**Fix.** At level 4 it is taken to be 15 s old, and a split's children get only the time that is left.

**Cost.** If a meter is erased and registered again, such frames go unrepaired for 15 s in place of 7.

**Test.** `shard.TestCandidatesFromBeforeAnErasureGiveNothingAfterWaitingForALeader`.
