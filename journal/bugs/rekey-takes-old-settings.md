# A rekey took a pending session's old settings

**Who found it.** A tester, which was a model, showed it on real processes of 94be405, while it tested the meters' state machine.

**How it showed.** A meter with a pending session was given a new port. After the next `meters rekey` it was back at the old one, and gave no readings.

**The cause.** A new session took its settings from the last one described, which was the pending one. A pending session that became current kept its own.

**The fix.** A new session takes them from the current one, which needs no level. At level 4, a put that changes a live current session's settings changes the same ones in the pending session, so that its first uplink is read too.
Taking the current session's settings at the promotion would have undone those that were given with the pending one. The first version also passed on a new session's settings, and the simulation found a pending session that was still in use and lost its readings by it.

**The test.** `registry.TestANewSessionTakesTheCurrentOnesSettings` and `registry.TestAPendingSessionFollowsAChangeOfItsMetersSettings`.
