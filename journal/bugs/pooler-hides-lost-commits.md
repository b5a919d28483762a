# A pooler hid the commits that a failover lost

**Found** by a tester, which was a model, while it tested the forwarders on 94be405. Its script was lost, so the bug was shown again from its name.

**How it showed.** Behind PgBouncer the connection outlived a failover. Rows stayed missing in each shard that got no further reading.

**Cause.** A commit checked only the cursors of the shards that it had readings for.

**Fix.** Each commit checks every cursor, and so does [the idle check](quiet-failover-loses-rows.md). They were all read already, so it costs nothing.

**Test.** `TestLostCommitsAreStoredAgainWhileNoReadingsFlow` and `TestACommitNoticesThatAnotherShardsWasLost`.
