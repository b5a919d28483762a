# A leader with a slow clock ended a cold session's grace too early

**Found** by a model, in the [check of renewals](../runs/check-of-renewals-0.7.md). `TestASuspendedSessionsFramesWaitWhileItIsCold` lost its readings in 3 of 32 seeds. It was not shown on real processes, since it takes over a week.

**How it showed.** A suspended session was replaced and went cold, and its leader's time of day was weeks slow. Its waiting frames then seemed to be from after its lapse, so they were not renewed, and expired.

**Promise.** None of the promises depends on a node's time of day.

**Cause.** The end of a grace is on the shard's clock. The leader turned that into a time of day by its own clock, while reports are dated by [the one that most nodes agree on](slow-clock-disables-early.md).

**Fix.** A thaw uses the agreed time too. With two nodes, each still keeps its own, as in `fast-clock-strands-a-cold-backlog`.

**Test.** `TestALeadersSlowClockDoesNotMoveTheEndOfAGrace` in the simulation failed without the fix. The first test now passes in 60 of 60 seeds.
