# A rehearsal's backup replaces the live one, and its restore repeats readings

**Who found it.** A tester, which was a model, showed it on real processes of db888d70.

**How it showed.** `backup` on a rehearsal overwrote the live cluster's file. After the real loss, the named table got 755 to 2,270 readings twice.

**The cause.** `backup` compared only the authority. `restore` read the table from the backup's end, which is in the rehearsal's era, and so above all that the live cluster stored.

**The fix.** `backup` moves aside a file of another restore. A refusal would have stopped the usual script after each real restore. `restore` reads a store that has never followed the backup's cluster from where their offsets part.

**The cost.** One more file stays after each restore, and it has the readings and keys of its time. A topic is read only from ten minutes before the backup, so one that parted earlier needs `--accept-repeats`.

**The test.** `TestARehearsalsBackupKeepsTheLiveOneAndRepeatsNoReading`.
