# A restore lost a reading that was repaired with a copy from before the backup

**Who found it.** A tester, which was a model, showed it on real processes of db888d70.

**How it showed.** A gateway's uplink returned after the backup, and a second pass repaired 30 frames with its copies and earlier ones. After the restore, a table that had lagged never got them.

**The cause.** The earlier copy lies in the verdicts, which no backup has, and stations send again only what was acknowledged since the backup.

**The fix.** That of `resent-plain-not-repaired.md`: the restore takes the rebuilt frame from the table or topic that has the reading.

**What remains.** If none has it, see `unstored-repair-is-lost.md`.

**The test.** `TestARepairedReadingComesAgainWithoutItsCopies`, and the script of this name.
