# After an accepted loss undid a split, the next split's children were taken for the lost ones

**Found** twice by a tester, which was a model, while it tested the latest fixes on b4bd3e35.

**How it showed.** Three nodes split shard 0 into 3 and 4, and were lost. The others accepted that, and split shard 1 into 3 and 4.
Stored cursors of the lost children then skipped 372 of 2,800 new readings. If the lost nodes returned, two groups shared each number, and nodes crashed.

**Cause.** A child began in its parent's era. A restore begins a new era in every shard, but an accepted loss only in those that it forces, and shard 1 had lost nothing.

**Fix.** Once the topology may have lost something, a split's children begin in the newest era of any shard, both as groups and as feeds. The lost children's parent was forced, so that era is later than theirs.
Their cursors then count as the start, and their returning replicas are set aside. To keep this true through a second loss, a shard that is forced after a first one goes above the newest era, as an empty one already did.

Refusing a split while a node is silent was rejected, since it does nothing for the cursors. So was forking only the feeds: a child that was forced later could begin an era that its feeds had passed, and would not fork.

**Cost.** The rule needs level 4, so after a restore or such a loss, splits are refused until the upgrade is final. Shards that are forced at different times may use up an era each.
An era that the survivors never heard of can be begun again, which is part of [`second-loss-overruled`](lost-shard-begins-in-old-era.md).

**Tests.** `TestAfterALossEvenAnUnharmedShardsChildrenBeginInTheNewestEra`, `TestAChildTakesTheCursorOfOneThatAnAcceptedLossUndid`, `TestAForcedLogGoesAboveTheEraThatItIsTold` and `TestAfterALossASplitWaitsForTheFourthLevel`.
