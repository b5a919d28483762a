# Under a rate limit, a round left too little room for joins

**Who found it.** Checks of 94be405, by models, saw `TestARoundLeavesRoomForJoinsUnderARateLimit` fail under load.

**How it showed.** With ten copies of the test on two cores, 10 runs of 40 had one request for a join refused, and one had two within 15 s, which fails.

**The cause.** There were two faults in `sync`, and one in the test.

- If the first request to be refused was a join's, the round paused but did not slow down. It woke at the same moment as the join, at five times the limit, and could have the join refused again.
- The round went on at 60% of the pace of its last second. In that second it lives on the server's saved allowance, so this could be 90% of the limit.
- The test allowed one refused join in all. A round tries the limit again after about 16 s, and a slow run lasted that long.

**The fix.** A join's refusal takes back the pace that the round has gained in its first try, and the round waits a second longer than the join. The pace is a mean over 3 s. A round under a limit is somewhat slower for that.
The test now forbids two refusals of joins within 14 s, which is longer than its whole run on a quiet machine. The run that failed would still fail.

**The tests.** `TestARoundGivesWayToAJoinThatItHasCrowdedOut` and `TestARoundThatHasTriedTheLimitStaysUnderItForLong`, on a simulated clock.
