# After a split, `Take` took nothing

**Found** by a model that tested the core on db888d70.

**How it showed.** `Subscription.Take` returned nil, and the earlier holder went on getting readings.

**Cause.** It claimed only the shards that the cluster began with, which the earlier holder had left for their children.

**Fix.** It asks for the topology, and claims every shard of its share, sealed or live.

**Cost.** One more call.

**Test.** `TestTakeFencesAHolderThatHasFollowedASplit`.
