# No backup reaches a bucket over a link of 2 Mbit/s

**Found** by a model, as a tester.

**How it shows.** A cluster has 400,000 meters in three shards, and its scheduler reaches the bucket over a sound link of 2 Mbit/s. That would carry the backup in 90 s of its 15 minutes. Every try fails with "the export of shard 2 has stalled", so no backup is ever stored. At 4 Mbit/s the first is stored in 45 s.

**The promise.** docs/backup.md: the scheduler takes a backup every 15 minutes. The only slowness that it says fails a backup is that which fills a node's log.

**The cause.** `bucket.upload` in `internal/ops/backup/place/bucket.go` reads nothing while it sends a part of 16 MiB. Below about 2.2 Mbit/s that takes longer than `exportPatience` in `internal/server/admin`, which is a minute, so the node ends the export. It takes a backup of over one part. By the code, a request that stalls for its minute and is repeated also ends a large backup.

**Fix.** While a part is sent, the upload reads on by 1 MiB every 15 s, up to two more parts. That keeps the export moving down to about 0.6 Mbit/s, and through a request that stalls and is repeated. Smaller parts would need 0.7 Mbit/s, since S3 takes none under 5 MiB.

**Test.** `TestAnUploadReadsOnWhileAPartIsSent`, and the script of this name.
