# Open: a store that loses its own record of what it had

**Who found it.** A model, reading the manual's caveats.

**Deleted cursors.** If the owner deletes a shard's latest rows and then the cursors, those rows are stored again. This was only reasoned through. The table is then the same as one restored from an older dump, for which `TestATableWithoutItsCursorsGetsAllThatTheClusterStillHas` wants the rows back. Going on from the name's confirmed place would end the repeat and lose those readings. A fix needs a way to accept a gap that keeps the cursors.

**A failover after the cluster has deleted the readings.** Nothing is left to store again, so the forwarder exits and says so.

Kafka's share of these caveats was not tried.
