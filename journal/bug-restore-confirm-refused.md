# After a restore, a reader could confirm nothing

**Found** by a model that tested the clients on 94be405.

**How it showed.** A restore undid a split. A registered reader went on, but every `Confirm` of its cursors failed with "there is no shard", so no reading was ever deleted.

**Cause.** The reader still had cursors for the children, and one unknown shard refused the whole call.

**Fix.** In a restored cluster, `Confirm` and `Settle` pass over shards that do not exist. In any other that is still an error.

**Left.** A cluster that 94be405 restored does not know that it was restored.

**Test.** `TestARestoredClusterTakesTheLostOnesPlace`.
