# The upgrade from 0.6, and corrections across upgrades and restores

A model tested these on real processes, at c97b1982. The scripts are in `experiments/finds/testdata/tools5`.

## The release's check

`OLD` names the program of release 0.6. The times are from four cores of a busy machine.

| command | time | result |
|---|---|---|
| `experiments/finds/testdata/tools5/loaded-upgrade/run.sh PROGRAM .` | 4 minutes | Each store had all 32,978 readings once, and all 25,853 at 93ad6663. |
| The same, with `EARLY=1 KILL=1` | 7 minutes, beside other runs | Each store had all 33,928 readings once. |
| `experiments/releases/run.sh` | 9 minutes | It passed at 93ad6663. |
| `experiments/shardlogs/run.sh` | 25 minutes, beside other runs | 10,663 logs gave the same bytes in 555,061 comparisons. |

The first follows docs/upgrade.md on three nodes with 103,000 meters. Of those, 3,000 send 200 readings a second, a tenth of which have no clean copy, and some join again at each step.
The nodes go to 0.7, back and forward again, with a split in between, and the upgrade is made final. Three agents, the scheduler, `tail --cursors` and the forwarders to PostgreSQL, Kafka, HTTP and MQTT are of 0.6 until then.
They are then upgraded, and the site is lost and restored. HTTP and MQTT had nothing in doubt before that restore, and are judged with their replays after it. `tail` is not judged after it.
With `EARLY=1 KILL=1`, those programs are upgraded before the way back, and the nodes are killed in place of being stopped. No such run had `sync`, a shared agent or `forward network-server`.

`experiments/releases` failed at first. Two cases of `TestTheTimesOfABacklog` mixed nodes of 0.5 and 0.7, which cannot run together. They now use 0.6, with the same checks.

A second run of `experiments/shardlogs`, at 93ad6663, was stopped after 15 minutes. Release 0.6's 3,336 logs had passed, and this tree's were still being compared.
This tree's tests wrote 47,802 logs then, and 7,334 in the first run, for a reason that was not traced. The script does not notice if a panic ends those tests early, so the first run may have covered only a part.
With so many logs, the script's count of comparisons fails with "Argument list too long", and says 0.

## Finds

Each showed in at least two runs, and its control passed.

| find | harm |
|---|---|
| [`right-list-misses-rejoined-meter`](../../bugs/right-list-misses-rejoined-meter.md) | Kept frames give no reading. |
| [`restore-undoes-reopened-handover`](../../bugs/restore-undoes-reopened-handover.md) | After a restore, meters give no more readings. |
| [`handover-of-0.6-cannot-be-reopened`](../../bugs/handover-of-0.6-cannot-be-reopened.md) | A correction succeeds, and its meters still give no reading. |
| [`restore-forgets-what-a-handover-closed`](../../bugs/restore-forgets-what-a-handover-closed.md) | Another system's readings come again. |
| [`export-and-set-change-a-type`](../../bugs/export-and-set-change-a-type.md) | A meter gets another type. |

## What held

- **Corrections.** Lists had a wrong counter, key, address, port, length, profile or EUI, or came late. They were corrected after an upgrade, a split or a restart, or between a backup of either level and its restore, with a table that was current and one that was behind. Only the finds showed, and the first two leads. After an accepted loss some readings came twice, as the manual allows.
- **`--reopen`** worked after an ordinary import, `meters set`, a change of the AppSKey, a pending session, a join, kept frames and an earlier `--reopen`.
- **Repaired readings.** With every agent's memory gone, a table that was behind got all 128 repaired readings from another's evidence. They had four profiles, four lengths and both versions, and half were of meters that the backup lacked. No `plain` frame was repaired in that run.
- **Commands on nodes of 0.6.** For 36 meters, up to four random imports, rules, joins and `meters set` each gave the settings that they give at level 6, or were refused.

## Leads

- The frames that a meter sends under a handover's wrong counter are not delivered after `--reopen`, and are not kept. The manual does not say so outright.
- If a meter's counter is far too high, its last `plain` frame can wait for the next one. If the meter then joins, the right list cannot name that session. In most runs two such frames had not come when the run ended.
- A put checks the level on the node that takes the call, and not on each shard's leader. So `--old-key-until` or `--handover` straight after `cluster finalize` may run at level 5 in silence. Four tries did not show that, three of them with slow disks. A cut link was not tried.
- A handover that is repeated after a restore should refuse the frames that had waited for its keys, if no table or topic has a reading of that meter. This was only read.
- `meters correct --wrong-key` does not use the time that `--old-key-until` gave, so without `--since` it should also change the readings from when that key was right. This was only read.
