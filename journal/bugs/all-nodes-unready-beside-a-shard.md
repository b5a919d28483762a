# All nodes failed `/readyz` while one shard had no leader

**Found** by a model, when [the same was mended for a rebuild](all-nodes-unready-in-a-rebuild.md). A load balancer would have dropped every node, and with them the shards that served.

**Cause.** A node passed only while it reached every leader, and while each of its replicas was current, which none is without a leader.

**Fix.** A node that has been ready goes on passing if it reaches some shard, hears a majority, and no peer reaches more. A replica with no leader does not count against it. `/readyz?settled` is as it was.

**Cost.** Plain `/readyz` says still less about whether another node may be stopped. [A check](../runs/check-of-readiness-and-status.md) showed that it passes too early for that after `cluster remove`.
No one answer can serve both questions, so that stays, and whatever stops nodes must ask `/readyz?settled`.

**Test.** `TestANodeServesBesideAShardThatHasNoLeaderAnywhere`, `TestNodesServeWhileOnlySomeShardsHaveLeaders`.
