# A check of scheduled backups

Somebody who wrote none of the code read it, and then ran the real programs as separate processes.

## Found and fixed

Each has a test that failed before its fix. The first three are in `test/commands/scheduled_restored_test.go`.

| find | cause | fix |
|---|---|---|
| A lost site gets its power back after a restore, and its scheduler stores backups of the dead cluster. They pass for the newest, so a second restore silently loses all since the first. | Nothing told a cluster from its successor. | The label names the one restore that may write. A restored cluster takes it with its first backup. |
| A rehearsal that was given a scheduler did the same. The manual only warned of it. | The same. | A restored cluster does not take the label if a backup has begun since its restore. |
| A restore from before a change of the key went on under the old key, with no alert. That key may have been stolen, and the manual lets you destroy it after a day. | The key is in the topology, which the restore rolls back. | The label has a fingerprint of the last key. The scheduler refuses another, and so does `setup` with no key. |
| Expiry deleted the last good backup, if the newest rotted after it had been read back once and no newer one came. | It remembered that a backup was sound. | It remembers only damage, and reads back in each round that removes one for its age. This takes hours to happen, so its test gives `expiry` the time. |

Two other designs were weighed for the first find. `restore` could refuse a place whose backups alternate between clusters, but expiry thins out that evidence, and can remove the live cluster's backups.
Every restored cluster could need `backups setup`, but that adds a step to the worst day, and a rehearsal would follow it too.
The label does not give the key itself, since whoever can write to the bucket could then have the backups encrypted to their own.

Two more were fixed afterwards: [an admin could change the key](../backup-key.md), and [a rehearsal could take the place](../bugs/rehearsal-takes-unattended-place.md) before the live cluster's next backup.

## What held

| trial | result |
|---|---|
| One bit changed, or the end cut off, at 15 places each in a newest backup of 2.5 MB | All 30 restores passed over it. |
| Five replicas, 69 erasures, a scheduler killed every 0.1 to 2.6 s, and a second one for the first 30 erasures | A restore of the middle backup repeated 44, and served the readings of exactly the other 331 meters. |
| SeaweedFS behind a proxy that hangs, answers 507 to writes, or drops connections | The erasure failed after 40 s, where the manual said five. It and the backups went on afterwards. |
| An empty directory in the place of the share | Nothing was written there, and the erasure failed. |
| The first step of a rotation | The next step waits for the scheduler's credential. |
| A meter erased and registered again, both after the backup | Of its resent reports, only the one from after the erasure was delivered. This is now a test. |

After the fixes, `METERS=100000 RATE=1000 CORES=1 AGE=20s benchmarks/run.sh disaster` (seed 2825, on a loaded machine) had no reading lost, wrong or repeated among 75,968. The cluster was open 6.6 s after the loss.

Wrong clocks were only read for. A disk that is really full or read-only was not tried.

## The tests that were changed

The test of a backup's image now requires the last reading, as the design does, and still forbids the frame. The test of a later version moved from 2 to 3.
The simulation's restore now also reads the copy that it used to discard. None is weaker than the promise that it checks.
