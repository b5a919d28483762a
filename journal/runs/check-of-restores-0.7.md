# Check of 0.7's fixes of restores

A model that wrote none of the ten fixes, from f4d40df2 to cbe7f5d7, read them and ran them on real processes. It found no lost or repeated reading.

## What held

| run | result |
|---|---|
| Sixteen earlier scripts on restores and backups, and the six of the operator's tools | All passed. The two that were adapted still show their bugs on 0.6. |
| A cluster of 0.6 is split, backed up by 0.6, lost, and restored by 0.7. It is then backed up by 0.7, lost and restored again. Three tables in two databases and a topic are named, and one table had stopped before the split. | No restore was refused. Each store had every reading once, both on 0.6's nodes alone and with one node of 0.7. The level stayed 5. |
| In those runs, `tail` of each release reads and replays with the other's cursors file | It printed every reading once. |
| In those runs, three backups by hand follow a restore | Only the first moved a file aside. |
| The only backup is newer than a promoted standby | `restore` refused the table. Left out, as the refusal says, the table's forwarder stopped at the gap. Once its cursors were deleted, it stored every reading since the backup once. |

The first form of the second run registered no name for `tail`, which then missed 13 readings that every store had. The manual says that it may.

## What was mended

- [A refusal named no database](../bugs/refusal-names-no-database.md).
- [A test of skipped readings failed by chance](../bugs/skip-test-shares-a-span.md).

## Changed tests, by reading

No existing test changed with these fixes. The simulation's narrower excuses, the split test's router and the reworked expected failures forgive nothing that their earlier forms caught.
The slow disks' expected failure now tries syncs of 6 s where it tried 8 s, so a partial fix would end it sooner. Its new control at 1 s must pass.

## Not tried

- Replicas' states were not compared byte for byte. Only `restore` runs the changed code of the shards, and it writes one image for all replicas.
- The end of a split shard's hold on 0.6's nodes was only read.
- A real Kafka broker, large tables, and restores after an accepted loss.
- By reading, a topic that falls back to an anchor from before a split has no cursors for the children, so those do not move past the readings that survived. If the backup is from after that split, its forwarder may still exit.
