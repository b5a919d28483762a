# Unconfirmed readings that every replica had lost were skipped in silence

**Found** by a model that tested replication and storage on 94be405.

**How it showed.** The oldest file of a shard's readings was gone on all three nodes. `status` said healthy, and `tail` began after the hole and exited with 0.

**Cause.** Once both peers had answered that they lacked the records too, the mender stopped counting them as missing.

**Fix.** They count as missing until they come or no consumer needs them. So `status` names the range, readers from the oldest wait, and the mender goes on asking, since a former member may return. Kept frames that are lost so
raise the general alert until they would have expired. A backup still goes ahead once every member has said that it lacks them.

**Test.** `TestTheLossOfEveryOldestFileIsNamed` in the simulation.
