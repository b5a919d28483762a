# No backup reaches a bucket over a link of 2 Mbit/s

**Found** by a model, as a tester. It is open.

**How it shows.** A cluster has 400,000 meters in three shards, and its scheduler reaches the bucket over a sound link of 2 Mbit/s. That would carry the backup in 90 s of its 15 minutes. Every try fails with "the export of shard 2 has stalled", so no backup is ever stored. At 4 Mbit/s the first is stored in 45 s.

**The promise.** docs/backup.md: the scheduler takes a backup every 15 minutes. The only slowness that it says fails a backup is that which fills a node's log.

**The cause.** `bucket.upload` in `internal/ops/backup/place/bucket.go` reads nothing while it sends a part of 16 MiB. Below about 2.2 Mbit/s that takes longer than `exportPatience` in `internal/server/admin`, which is a minute, so the node ends the export. It takes a backup of over one part. By the code, a request that stalls for its minute and is repeated also ends a large backup.

**The right behaviour.** The upload goes on reading, however slowly, or its parts follow the link's speed. Or else the manual names the least speed, and the error names the bucket.

**The script.** `experiments/finds/testdata/upgrades/thin-uplink-stores-no-backup`.
