# A restart set an absent node's 10 minutes back

**Found** by a model that tested replication on 94be405.

**How it showed.** A node had been away for longer than `--keep-vote`, and a second rebooted. Half of the shards waited, because the third had been restarted meanwhile.

**Cause.** A new process counted the absence from its own start.

**Fix.** A heartbeat and its reply say how long the third voter has not served, in a field that Raft and 94be405 ignore there. A new process takes that time over.
A follower also takes a later time from its leader. A leader does not from its follower, since the time would then grow by each round trip, and the vote would never be taken.

**Test.** `TestRestartsPutOffNoDemotion`, which also checks that the vote is not taken early.

Two restarts at once were [mended later](two-restarts-postpone-demotion.md).
