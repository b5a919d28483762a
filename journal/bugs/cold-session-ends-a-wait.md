# Frames that waited for an answer on their AppSKey expired once their session had gone cold

**Found** by a model that [read the code](../runs/check-of-keys-0.7.md). Another showed it on the registry's model. Nobody ran it on real processes, since it takes over three days.

**How it showed.** An AppSKey was changed, and three earlier frames waited for the operator's answer. The device was then disabled, or joined again. The answer came weeks later, and none of the three was delivered.
A suspended session's frames were lost in the same way.

**Cause.** A cold session thaws for the frames that were heard before its lapse, but a leader renewed no frame of a session that had thawed. That was meant for a disabled device that stays on the air.
A replaced session did not thaw at all for a lone frame whose time is a guess.

**Fix.** If a thawed session is suspended or has an undecided key, the leader renews the frames at its address that its lapse covers, and those whose times are guesses. Such a session also thaws for a guess. A leap of the clock and a shut shard wait for those renewals, as for any others.
Frames that were surely heard after the lapse still expire, and so do those of a removed session.

**Cost.** Such a session stays in memory while frames wait at its address, which may be a stranger's. The renewals stop at a sixteenth of the room, so that they cannot use up the eighth that live sessions have. They share that sixteenth with first frames and unpaid searches.

**Test.** `TestFramesThatWaitForAnAnswerOutlastTheirSessionsGoingCold` in `internal/core/registry`. Six of its eight cases failed without the fix.

A checker, which was a model, added the tests of a shut shard, of the room and of the memory in `internal/core/shard/coldwait_test.go`, and `TestASuspendedSessionsFramesWaitWhileItIsCold` to the simulation.
