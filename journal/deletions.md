# What makes each deletion safe

After [several](bugs/slow-backup-loses-shard.md) [bugs](bugs/snapshot-deletes-good-readings.md) [destroyed](bugs/wrong-owner-at-start-loses-log.md) good data, I went through every call that removes, truncates, renames over or overwrites a file.
The list comes from a search for those calls. Each proof is an argument from the code, and assumes [the guarantee's](../docs/replication.md#the-guarantee) one bad disk at a time.

Two rules came of it. An error that the system gives, other than "no such file", says nothing of a file's content (`vfs.Refused`). And a deletion needs evidence from whoever holds the other copy, and not an inference from a timer or a beacon.

## A whole replica

| where | what goes | what proves it safe |
|---|---|---|
| `Set.Drop` | A replica that has moved | Every node of the placement has said, for 2 s and under one topology, that it is ready, votes with just the others, and knows of no damage. No child depends on the replica. Its tombstone is durable before its files go, and keeps its term, vote and floor. |
| `Host.findCheckpoints`, `removeLeftoverFeeds` | What a crash left of a drop | The log has the tombstone. Or the node has neither log nor checkpoint of the shard, without which its files cannot be used, and is not placed there. |
| `Group.openCheckpoint` | Side files that no checkpoint refers to | The log begins at the first entry, and so writes them again, or the replica was dropped. Otherwise they stay until `usable`. |
| `Group.usable` | A replica whose checkpoint is missing or fails its checks | That is the group's one bad disk, and a leader has offered a snapshot or committed an entry for it. |
| `Group.rebuild` | A replica of an overruled lineage | The operator accepted the loss, and a whole snapshot is durable in `set-aside/` first. |
| `Shard.handDown` | A child's files from an earlier attempt | The child has no checkpoint, and the parent has kept all that leads to its first state. |

## The log

| where | what goes | what proves it safe |
|---|---|---|
| `Log.Release` | Old segments, which are deleted or used again | No group needs a record in them. A group's need moves only once its checkpoint and its restated entries are durable, and [a majority of whole replicas holds](checkpoints-wait-for-backing.md) what the checkpoint passes. One that has not loaded holds the whole log. |
| `Log.Shed`, `Log.remove` | Spare files | They were released, or never used. |
| `clearHeader` | A header that was read, and fails its checksum | No record of that file can be checked without it. |
| `Log.probe` | One byte | It lies past the last record of a segment that this process began. |
| `Core.write` | Entries that a new leader overwrites | Raft. An assertion stops the process if one is committed. |
| `Stored.rebase`, at a start | A log that does not run through the checkpoint | The checkpoint or the log is missing, old or damaged, so this is the bad disk. Its commit index stays as a floor, and its records [stay on disk](shelved-logs.md) until the group has a leader. |
| `Stored.rebase`, at a skip or a snapshot | The log before it | A majority of whole replicas holds the gap, or the snapshot is durable. |

## Feeds

| where | what goes | what proves it safe |
|---|---|---|
| `Feed.Trim` | The oldest segment | Its last record lies before the first that is needed, by its own checksummed end or the start of a later block. That position is committed, here or on a sibling of the same lineage. It spares what the last checkpoint goes on from, unless the disk is exhausted, and all that is being sent or inherited. |
| `Image.Saved` | Segments before the feed's start | `Trim` moved the start, or a snapshot did while no sealed record of this replica was needed, and its history had expired or the snapshot brought all that it asked for. |
| `Feed.RemoveLeftovers`, `overwritePlain`, `retirePacks`, `writePacks` | Blocks past the checkpoint | The log writes them again. `retire` first moves earlier blocks of the same pack to the plain file. |
| `dropPlain` | A segment's plain file | Every pack is synced, and has been read back against its checksums. |
| `Feed.replace` | A block that is missing, fails its checksum, or lies on a bad sector | The new one has passed its checksum, and came from the same lineage. |
| `Feed.rewrite` | A segment, for one with erased readings blanked | The whole segment was read without error, and the new file is durable before the other goes. |
| `Feed.Reset` | Everything | It is part of one of the cases of a whole replica. |

## Checkpoints, tables and tombstones

| where | what goes | what proves it safe |
|---|---|---|
| `vfs.Replace` | The last checkpoint, topology, roster, day or models | The new file is synced before the rename. A `.partial` file is never read. |
| `File.Begin`, `File.Append`, `Archive.write` | A file or a tail that an earlier attempt left | It has a later number or offset than the durable checkpoint refers to. |
| `File.Prune`, the archive's `Image.Saved` | Older files | A checkpoint that does not refer to them is durable, or has just been loaded whole. |
| `Archive.Mend` | A damaged run | Its replacement is durable, and has all that a peer holds of at least as many batches. The old file goes only after the next checkpoint. |
| `dropArchiveIf` | A sealed shard's tombstones | Its checkpoint says that it is sealed, and it makes that only once its children here have theirs. |

## Elsewhere

| where | what goes | what proves it safe |
|---|---|---|
| `vfs.Spare` | The file that holds room | It has no content. |
| `marks` | Marks that have lapsed, are of another boot, or cannot be read | A missing mark costs a wait, and never a write. |
| `Book.Trim` | The oldest days | It goes by their count, and not by the clock. |
| `Spool.Tidy` | A station's segment | Every report in it has been settled. |
| `backup`, `restore`, credentials, and the cursors of `tail` and `sync` | The earlier file, or a partial directory | A new file is whole before its rename, and a backup with holes [moves the earlier one aside](bugs/backup-does-not-restore.md). `restore`, `sim run` and the Kafka witness remove only directories that they made. |

## What is not proved

- The members may have rot that nobody has read yet when a former member drops its copy. A new member has checked every block that it was sent, so that takes more than one bad disk.
- After a restart, a disk that had been trimmed past its checkpoint may keep a hole in its history until that ages out.
