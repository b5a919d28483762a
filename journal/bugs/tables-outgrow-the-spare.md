# A full log leaves no room for the checkpoint that would free it

**Found** by [seed 87005973](../runs/more-seeds-of-release-0.6.md#87005973), in which a stalled backup kept a node from making checkpoints until its log had filled the disk. The node then stayed out for good.

**The cause.** A node holds room for one more copy of its largest table file, by the size that the file has. The next checkpoint can need far more, in three ways.

1. A whole copy was compressed only if it replaced a file that could have been extended. In that seed the file could not be, as after a table has lost rows or changed its shape. So 0.27 MB was to be replaced by 1.55 MB, where the reserve and the spare had 1.43. The other replicas' compressed copies took 0.37 MB.
2. The rows that were added since the last checkpoint were not counted at all. That needs no backup: it is enough that the disk refuses checkpoints during an import.
3. By reading, a compressed file could double with its appended changes. Every shard needs a checkpoint before the log frees anything, so they could all do that at once.

**The fix.** On a disk that is filling, every whole copy is compressed, and a part of over a sixteenth of the tables gives way to such a copy. New rows count as used room from when they are applied.

| option | why not |
|---|---|
| Count every table at its uncompressed size | It would call a disk full early, by up to half of all its tables |
| Compress only after a write has found no room | A part that fails leaves its bytes in the old file, so the room is gone by then |

With the table file's changes alone on 2ef0d039, the seed's disk fills at the same moment, and the node resumes 4 s later.

**The tests.** `table.TestACheckpointOnAFillingDiskTakesLittleMoreRoomThanTheLast` has the first way and the third. `simulation.TestTablesThatGrewWithoutACheckpointStillFitTheDisk` has the second, and failed for 3 seeds of 3.
