# `status` called data safe while nothing could be stored

**Who found it.** A tester, which was a model, found it while it tested `status`, the alerts and `explain` on 94be405.

**How it showed.** One node was down, and a second one's disk hung. No report was acknowledged, and `status` said that every shard took reports.

**The cause.** A group counted as serving if its leader was ready, and the hung follower still answered the leader.

**The fix.** A leader reports the age of its oldest entry that is not applied. It refuses reports from 1 s on, and at 3 s `status` calls the shard unavailable, whatever the cause. A node whose write has waited for 10 s also raises an alert, which covers an idle cluster, and `reweave_fsync_seconds` counts a sync that has not ended.

**The test.** `TestStatusIsUnavailableWheneverNothingIsAcknowledged` in the simulation, which compares `status` with what the audit has seen acknowledged, and `health.TestAShardThatDoesNotCommitIsUnavailable`.
