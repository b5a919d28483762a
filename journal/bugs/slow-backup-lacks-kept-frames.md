# A slow backup lacked the frames whose keys came meanwhile

**Who found it.** The simulation did, in 2 of its first 250 runs with backups. A model added those, after 001dc447. The code of 94be405 has the same gap, and gives no warning.

**How it showed.** A backup of a sound cluster was said to have holes. Its state counted over a thousand frames as waiting for their keys, and its feed lacked them. Their readings came after the backup's moment, so a restore would have had neither.

**The cause.** Each feed was held from trimming only while it was itself being sent. The kept frames go last, after the readings and the tables. Those that were delivered by then had been deleted.

**The fix.** An export holds both feeds before it captures the shard. They keep their old files until that shard has been sent. A snapshot needs no such hold, since the entries that follow it carry the frames that they deliver.

**The test.** `TestASlowBackupHasTheFramesWhoseKeysComeMeanwhile` in the simulation. Its first form passed without the fix, because nothing is trimmed before a checkpoint.
