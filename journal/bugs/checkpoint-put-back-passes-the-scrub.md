# An older checkpoint passed the scrub, and a missing folder was never made again

**Found** by a model that tested [the scrub](../shelved-logs.md), and wrote none of its code.

**How it showed.** A shard's checkpoint was moved away on three running nodes, which saved it again. The old files were put back 20 s later. Nothing was said, and after the next restart none of 800,000 readings came.
Separately, a node whose folder of checkpoints was deleted could make no checkpoint until it restarted, so its log grew.

**Cause.** The scrub tested only a file's own checksums, which an older copy passes, though its log and tables are gone. Remaking a feed would also have applied the entries to that copy. Only a start made the folder.

**Fix.** A group remembers the last checksum of the checkpoint that it wrote or loaded, and saves itself again if the file has another. Comparing the entry's index would not do, since an idle shard can have two checkpoints at one entry, with different table files.
Every checkpoint makes its folder if it must. A restart that comes before the scrub's next look still finds the older file, which is a bad disk like any other.

**Tests.** `TestAnEarlierCheckpointThatIsPutBackUnderRunningNodesIsReplaced` and `TestARunningNodeMakesItsFolderOfCheckpointsAgain`.
