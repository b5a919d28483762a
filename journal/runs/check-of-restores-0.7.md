# A test of what a restored cluster delivers, before release 0.7

A model that had written none of the fixes tested them on real processes, beside release 0.6.

**What it found.** It mended [finalized-restore-takes-old-key](../bugs/finalized-restore-takes-old-key.md) and [shut-shard-never-splits](../bugs/shut-shard-never-splits.md).
It left [disabled-in-outage-loses-readings](../bugs/disabled-in-outage-loses-readings.md) and [restore-keeps-mistyped-key](../bugs/restore-keeps-mistyped-key.md) open. The fixes had caused all four.

**What held.** In each of these, a table that had lagged ended with every reading that the lost cluster had delivered, once.

- 6,000 meters sent 36,000 frames, of which 8,671 were repaired.
- Six meters sent 400 frames each after the backup, a quarter of them damaged. Release 0.6 lost 96 repaired readings of such a run.
- Only a Kafka topic had 808 repaired readings, with joins and new AppSKeys among them. No station returned, and every node was killed while the cluster was shut. The broker was franz-go's.
- All five profiles were repaired at three lengths, and no station returned. That also held across a split, and across a second restore, before the cluster was open.
- An AppSKey changed five times, and each was imported while the cluster was shut. A key in between was also imported after it was open.

`meters remove --at` before the round delivered a disabled device's readings, as the manual says.
`TestAcceptLoss`, 14 earlier scripts about backups and restores, the fixes' own scripts and `restore-beside-0.6` passed. So did the seeded disasters, with seeds 1 to 7, on a machine with a load of about 100.

**What was not tried.** No cluster stayed shut for days. By a reading of the code it renews no kept frame meanwhile, so a suspended session's can expire after about two days. Nor were the limits of 250,000 repairs and 65,536 keys reached, or erasures tested.

**One test depends on timing.** The seeded disasters wait 300 ms for a damaged frame to be repaired before its meter's AppSKey may change. That has not been seen to fail.
