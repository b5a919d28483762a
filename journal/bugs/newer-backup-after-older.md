# A newer backup, restored after an older one, lost its unconfirmed readings

**Found** by a model that tested the operator's tools on 94be405.

**How it showed.** An operator restored Monday's backup, noticed, and restored Tuesday's with `--postgres`. Tuesday's held 1,000 readings that the table lacked. The forwarder passed over them and confirmed them.

**Cause.** The table's cursors were of an era that Tuesday's backup did not know. A restore put such a cursor at the backup's end, as if that era had begun after the backup.

**Fix.** A cursor alone no longer counts as proof. If a witness's cursor has jumped, and it has no reading from just after the backup, the restore looks for the backup's last reading in it.
Erased readings, and those that the witness had confirmed, are not looked for. If readings are lacking it refuses.

A refusal alone would have left the operator with no way to get those readings, so `--accept-repeats` delivers them: the fork is put before them, and they get offsets of a new era.
That cannot be the default. The first restored cluster may have delivered some of them again from the stations' spools, and other readers may have had them all.

**Cost.** A table does not record its forwarder's name. So if it has been pruned of a shard's last reading, and another consumer had not confirmed that, a second restore is refused although the table is sound.

**Open, as `reader-skips-newer-backup`.** A reader that is no witness, and went on in the older backup's cluster, is taken to have had the newer one's readings if the witness has them.
No fix is possible. Of two such readers, one read them before the site was lost and one did not. Both come with the same cursor, and the first must not get what the second needs. `TestAReaderThatIsNoWitnessGetsANewerBackupsReadings` shows it.

**Tests.** `TestANewerBackupAfterAnOlderOneLosesNoReading`, with PostgreSQL and Kafka, and `TestEveryCursorOfTheWitnessesErasGoesOnAfterARestore`.

**Ending.** The two readers need not come with the same cursor. `tail` now [remembers where it left each era](../named-histories.md), and goes back there, so the test passes with exactly the missing readings.
The places that a restore gives to another history's cursors serve only its witnesses, and other readers are refused. A running subscription had the same bug, since it confirmed the newer backup's readings unseen. `TestAHolderConfirmsNothingInAHistoryThatItHasNotRead` covers that.
