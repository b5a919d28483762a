# A restore opens the counters that a later handover had closed

**Found** by a model, as a tester, by reading what a restore leaves for a session that its backup lacks.

**How it shows.** After a backup, meters are taken over with `meters import --handover`. A station brings frames from below their counters, which the cluster refuses, and new ones, which reach a table. The site is lost, and `restore` reads that table. The operator repeats the import with `--handover`, as the steps say, and it answers "Added 30". The station sends its reports again, and the table gets all 90 readings that the other system had delivered. That happened in each of two runs, and with release 0.6. With the handover before the backup, none came.

**The promise.** M202, and docs/meters.md, "Taking over from another system": a handover closes a new meter's lower counters for good, which also shuts out recordings of its older frames.

**The cause.** `Restoring.meet` in `internal/core/shard/restore.go` adds a row for each session that only a store knows. `past.isNew` in `put.go` is false once there is a row, so `putOne` does not treat the put as a handover. The registry passes over such a row, by `onlyClosesCounters`, and so counts the meter as added.

**The fix.** From level 6, a handover closes the lower counters of such a row, except to kept frames. It stops at the first reading that a store has. An operator may well give a newer list than the one that was lost, and to close all below that would lose the acknowledged readings that the stations are about to send again.

At first it missed the readings that some consumer lacks, if the list was far ahead of them: see [repeated-wrong-handover-stays](repeated-wrong-handover-stays.md).

**Tests.** Five cases of `TestAHandoverIsRepeatedAfterARestore` in `internal/core/shard` fail without the fix. The script of this name showed it first.
