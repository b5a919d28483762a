# A leader that hangs on a file of its archive stops all backups

**Found** by a model, as a tester.

**How it shows.** Meters have external ids, so the nodes have files in `cold`. Reads of node 1's hang, while the rest of its disk works. It goes on leading a shard, and `status --nodes-only` calls the cluster healthy. Each backup fails after a minute, with "the export of shard 2 has stalled". None was stored in 140 s, with one due every 5 s. If the reads fail with EIO instead, the files are mended, and backups go on.

**The promise.** docs/backup.md: the scheduler takes a backup every 15 minutes. docs/promises.md allows one bad disk, and counts one that is too slow as failed.

**The cause.** The reads of a feed are timed, and a node that hangs on one gives up its shards. Those of `cursor.read` in `internal/store/archive` are not, and only the leader exports. By the code, the export that hangs also keeps the group's `busy`, so that replica takes no more checkpoints.

**Fix.** An archive's reads are timed as a feed's are, so a node that hangs on one raises the alert and gives up its shards.

**Test.** `TestAHungReadOfAnArchiveRaisesAnAlert`, and the script of this name.
