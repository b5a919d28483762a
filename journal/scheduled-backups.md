# Backups on a schedule

A backup was a command that needed the authority and a passphrase, so nobody could safely run it from a timer. It was taken daily at best,
and a restore undid every later erasure. Stations now remember an hour (resend.md), which is of use only if a backup is younger than that.

## What not to build

A synchronous archive of the log would lose nothing without the stations' help. In a trial, delaying every acknowledgement by 600 ms cut recovery
from 56.7% to 54.3%, and raised the 99th percentile of delivery from 69 to 528 ms. The cluster would also stop with its bucket. A third site gives the same safety, so it was not built.

## Who encrypts

| option | why not |
|---|---|
| The nodes upload their own shards | Every node needs the bucket's keys and a route to it, and a backup is no longer one file |
| The scheduler fetches plain shards, and encrypts them | Its credential then gives every meter's keys, on a machine that runs unattended |
| The nodes encrypt to a public key in the topology | Chosen. A stolen credential and bucket give only the topology, the roster and the daily figures |

That moves compression to the nodes. It cost them one or two seconds of CPU for a million meters, all together, on one thread.
The scheduler cannot open what it stores, so "good" means only that a file matches the hash that it had when it was written.
Only post-quantum keys are taken, since the library deprecates the others, and meters keep their keys for years.

The sealed authority is in the topology as well as beside the backups. With the file alone, each step of a rotation would have needed the bucket's keys, or a reminder.
The time of the last backup is there too, so the alert needs no scheduler and outlasts a restart of all nodes. That is one change of the topology every 15 minutes.

## Recording an erasure

| option | why not |
|---|---|
| `meters erase` writes to the bucket | Every admin needs its keys, and an erasure through the API is not recorded |
| A queue in the topology | 100,000 erasures are half of the topology's room, and it is sent to everyone |
| Each erasure starts a backup | A minute for each at 27M meters, and the older backups still undo it |
| The call waits while the scheduler fetches its record from the node's memory | Chosen. If that fails the erasure is not complete, so no state need outlast the call |

The restore repeats an erasure on the shard's state, before any node starts. After the start, readers could have had the readings first, and the marks would have had
the wrong time. The record's own time makes the marks cover the reports that stations send again, and nothing that the meter sent later.

**To repeat too many is a loss too:** a meter may have been registered again. Times cannot tell whether a shard's copy has an erasure, since the clocks differ, and the copy may have caught it
between its steps. So each shard's copy names the records that existed when it was asked for, and the scheduler acknowledges none until that shard has been captured.

Two things were missed at first. External ids came in the same days, and a bearer's shard may be restored before the home that knows its hash, so the restore reads each cold archive once.
And a deleted cold key stayed in the archive for up to 12 hours, which a backup would have stretched to 35. An export now leaves those out.

## Expiry

Erasure promises that keys go within a day, so backups go after 23 hours. All 92 would be 280 GB at 27M meters, so only the last hour's and one of each earlier hour stay.
Reading every backup back would double the traffic, which a cloud charges for. It is done only before one goes for its age, which is once an hour.
SeaweedFS gives no time for an unfinished upload, so those go by the time in their names. The library takes an unexpected EOF for a file's end, and ends a cancelled list in silence. Both have a test.

## The restore's memory

It grew with the fleet because the number of shards is fixed. A restore held a shard, a second copy for the next replica, and the garbage of earlier ones, under the collector's default of twice the live heap.
The replicas now share one state, and only their files are copied. It collects after each shard, and at 20% of growth.

With 3M meters in three shards, in three alternating runs on one machine, release 0.5 took 662, 806 and 794 MB, and this took 355, 355 and 354, with the same 7 s of CPU. The passphrase's scrypt alone takes 270 MB.
The three changes were not measured apart. Memory still follows the largest shard, and each reading that a witness adds.

## The time to service

A profile of `restore` is flat: a third reads a shard, and a third writes its replicas. The import that must follow takes longer than the restore.
The first run at 6M meters also showed `cluster recovered` taking 61 s, to list every session in order to count them. The shards now count, which took 0.5 s at 5M. That first run was cut off by a limit of eight minutes while its stations were catching up, and has no result.
The machine was overloaded, up to fivefold, in all of these runs, so docs/backup.md gives upper bounds.
