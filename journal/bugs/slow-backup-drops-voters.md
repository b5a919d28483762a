# A slow backup left a shard with two replicas

**Found** by a model that tested replication and storage on 94be405.

**How it showed.** After `cluster add` during a slow backup, a node deleted a replica that still voted, and the command hung. One killed node then stopped that shard.

**Cause and fix.** A drop blocked the placer, and other nodes trusted its stale claims. [slow-backup-loses-shard.md](slow-backup-loses-shard.md) has both.

**Test.** `TestSlowDeletesDropNoVoter`, which also requires every node to follow the topology while one is deleting.
