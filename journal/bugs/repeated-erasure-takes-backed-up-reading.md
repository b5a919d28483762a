# An erasure that is repeated after a restore takes the backup's readings from after its time

**Found** by a model, as a tester, by changing meters halfway through a backup.

**How it shows.** While a backup is taken by hand, meters are erased, registered again with new keys, and send a reading that a consumer has yet to get. The script pauses `backup` to make it slow. After the restore, the operator repeats the erasure with `--at` and its time, before the cluster is open. The readings from after that time, which the restored feeds had, are then erased, and the stations' copies give nothing. That was 27 of 40 in each of two runs, and with release 0.6. With the backup before the erasure, none was lost.

It is rare, since the erasure, the import and the reading must all come before that shard is copied. By the code, it also takes an erasure from the minute before the backup, which `--at` accepts. A scheduled backup, whose restore repeats erasures by itself, lost nothing in the same case.

**The promise.** docs/resend.md, "Meters that were removed or erased": what was heard after the time of an erasure is delivered if the meter is registered again.

**The cause.** `settleErasure` in `internal/server/admin/repeated.go` gives `sparesLater` as false while a restored cluster is shut. It assumes that such a cluster has nothing from after the erasure, but a backup's time is its start, and each shard is copied later.

**The fix.** At level 6 a repeated erasure spares what was heard after its time, whether or not the cluster is shut. A shard of level 5 cannot, so make the upgrade final before you repeat erasures.

**Test.** `TestARepeatedErasureSparesWhatIsLater`, and the script of this name.
