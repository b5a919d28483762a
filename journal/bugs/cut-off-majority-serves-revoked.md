# Nodes that are cut off together serve a revoked holder

**Found** by a model, by reading the fix for [two-away-serve-revoked](two-away-serve-revoked.md). Another confirmed it on real processes.

**How it shows.** Among five nodes with three replicas, an admin is revoked while two nodes are stopped. Those two return as the other three are killed.
The revoked admin then confirms a reading in another consumer's name, in a shard of which the two are a majority.

**Cause.** Revocations are in the topology, and neither node has heard of this one.

**Why no fix exists.** The two see exactly what they would if the other three had failed with nobody revoked, and the shard must then go on serving. To refuse would stop every shard whenever the metadata group has no majority.

**Test.** `test/commands`: `TestARevocationHoldsOnNodesThatAreCutOffTogether` is expected to fail.
