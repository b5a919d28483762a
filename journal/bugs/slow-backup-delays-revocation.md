# A slow backup delayed a revocation

**Found** by a model that tested replication and storage on 94be405.

**How it showed.** A station that was revoked during a slow backup and a move kept its connection to one node, which acknowledged all 3,000 of its reports. Only the placer closes such connections.

**Cause and fix.** A drop blocked the placer, and other nodes trusted its stale claims. [slow-backup-loses-shard.md](slow-backup-loses-shard.md) has both.

**Test.** `TestSlowDeletesDropNoVoter`, which also requires every node to follow the topology while one is deleting.
