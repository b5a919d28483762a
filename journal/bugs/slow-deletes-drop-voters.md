# Slow deletes left a shard with two replicas

**Found** by a model that tested replication and storage on 94be405.

**How it showed.** With each unlink delayed by 0.5 s, and no backup, a second `cluster add` made a node delete a replica that still voted.

**Cause and fix.** A drop blocked the placer, and other nodes trusted its stale claims. [slow-backup-loses-shard.md](slow-backup-loses-shard.md) has both.

**Test.** `TestSlowDeletesDropNoVoter`, which also requires every node to follow the topology while one is deleting.
