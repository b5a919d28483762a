# After a restore, a handover's correction cannot be repeated

**Found** by a model, as a tester, by putting each of the manual's corrections between a backup and its restore.

**How it shows.** A list that was imported with `--handover` had counters 50,000 too high. After a backup, `--handover --reopen` corrects them, and the meters' readings reach a table. The site is lost, and `restore` reads that table. The operator repeats the correction, as the steps say. It exits with 0, and the cluster opens. But the meters have their wrong counters again, and none of their 90 later readings came, in each of two runs. The frames are acknowledged and are not kept. A removal and another import do not help, so a meter gives nothing until it reaches the wrong counter or joins again. With the correction before the backup, all came. Release 0.6 has no `--reopen`.

**The promise.** docs/meters.md, "Taking over from another system": the right handover opens the counters in between. docs/resend.md: each table ends with every acknowledged reading.

**The cause.** The table's readings lie below the backup's handover, so `Witnessing.Add` finds their counters closed, and calls `closeWitnessed`. `Sets.Close` in `internal/core/shard/counters/counters.go` begins with `settleHandover`, which takes away the mark that `HandOverAgain` needs. Yet a store's reading from below a handover proves that the lost cluster had reopened it. `lowerCounter` then does nothing, and nothing tells the operator.

**The fix.** A store's reading whose counter only a handover has closed in the backup opens that handover again, from that counter on, before the restore closes it. While the handover is open to kept frames, such a reading may be one of those. It is then listed as taken, as in a running cluster, and the mark stays, so that repeating the correction opens what lies above it.

**Limit.** Counters between the right handover and a meter's first stored reading stay closed once that reading's counter is. Only a backlog that comes out of order needs them.

**Tests.** All five cases of `TestARestoreKeepsTheCorrectionOfAHandover` in `internal/core/shard` fail without the fix. The script of this name showed it first.
