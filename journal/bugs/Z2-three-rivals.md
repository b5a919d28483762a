# Three candidates split the vote on long round trips

**Found** by a model that ran new seeds on 94be405. `TestLeaderRebootsAtOnceOnLongRoundTrips` failed on 2 of 3,000.

**How it showed.** With round trips of 400 ms, a leader rebooted at once. Two elections in a row were split, and a verdict took 8.2 s, where the test allows 8.

**Cause.** Of two replicas that have granted each other a pre-vote, one gives way. But each remembered only one rival, and the rebooted node took that place on both others.

**Fix.** A replica remembers each peer's request. This changes when it campaigns, and not whose vote counts. The slowest verdict of the same 3,000 seeds fell to 7.6 s.

**Test.** The same one, which now also runs the seeds 9101303 and 9102541.

**Also seen.** `TestPowerCutWaitsForNoSlowReplayOfTheBestLog` failed on some new seeds, with or without this fix. That has [an entry of its own](replay-hides-the-members.md).
A real node gives such a group its next slice first, so nothing was changed.
