# A slow backup made a node's log fill its disk

**Found** by a model that tested the core on 001dc447.

**How it showed.** A backup ran over a link of 400 kbit/s, under 40,000 reports a second. One node's log took 304 MiB of a disk of 400 MiB, and the node stopped copying in all its groups.

**Cause.** A shard makes no checkpoint during its export, and the groups share one log. Only an export that made no progress at all was ended.

**Fix.** The node ends an export once the log that it holds passes an eighth of the disk. An export that began just before a checkpoint was due still gets a sixteenth, or a quick backup would fail by chance on a small disk.
Checkpoints beside an export would need two images of a shard at once, which its tables do not allow. Spooling the export would take the disk that it is meant to spare.

**Cost.** Such a backup now fails, and says why. Until then the log may pass the size that a start replays in 4 s, on that one node. A stalled export now ends after 60 s, where it ended after 30 to 60 s.

**Test.** `TestABackupEndsBeforeTheLogOutgrowsItsShare`, in the simulation.
