# `--skip` was ignored by a forwarder that had yet to reach the hole

**Found** by a tester, which was a model, while it tested the latest fixes on b4bd3e35.

**How it showed.** A forwarder whose cursor was before the span read up to the hole, and waited there until it was started again. Nothing was lost.

**Cause.** The span was looked at only when a session began.

**Fix.** A session ends once its cursor has moved into the span and stood still for 2 s. The next one checks and skips the span as before.
Ending at the first commit inside the span was rejected, since a mistyped span of sound readings would then cost a connection for each commit.

**Test.** `TestASessionEndsWhenItHasReadUpToTheSpanToBeSkipped`.
