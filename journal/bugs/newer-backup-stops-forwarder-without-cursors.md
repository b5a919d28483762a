# A newer backup stopped a forwarder whose cursors had been deleted

**Found** by a tester, which was a model, while it tested the latest fixes on 16971f0f.

**How it showed.** A backup from before a split was restored, and the table's cursors were deleted. After the restore of a backup from after the split, `forward postgres` exited with "offset 0 is no longer kept". Nothing was lost.

**Cause.** Deleted cursors were made again only for the shards that the cluster had. When the children returned they had rows but no cursors, and were read from their start.

**Fix.** In a restored cluster, the forwarder also makes a cursor after the rows of each shard that the cluster lacks. The table then has the cursors that it would have kept.
Other clusters are left out, since such rows can there be another cluster's, and a later split would begin below their offsets.

**Cost.** One look in the index for each shard, when deleted cursors are made again.

**Test.** `TestAForwarderWithNewCursorsGoesOnInANewerBackupsChildren`.
