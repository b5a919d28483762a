# After a restore, a reader could confirm nothing

**Found** by a model that tested the clients on 94be405.

**How it showed.** A restore undid a split. A registered reader went on, but every `Confirm` of its cursors failed with "there is no shard", so no reading was ever deleted.

**Cause.** The reader still had cursors for the children, and one unknown shard refused the whole call.

**Fix.** In a restored cluster, `Confirm` and `Settle` pass over shards that do not exist. In any other that is still an error.

**A restore by 94be405** has no name, but shows in the topology's version, which it set to the time. The calls now go by that, and so also pass over shards once an accepted loss has overruled a topology. `TestARestoreByTheLastReleaseShows` tests the sign.

**Test.** `TestARestoredClusterTakesTheLostOnesPlace`.
