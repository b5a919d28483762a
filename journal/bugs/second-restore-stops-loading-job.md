# After a second restore, the job that loads new rows skips some shards

**Who found it.** A tester, which was a model, showed it on real processes of db888d70.

**How it showed.** One backup was restored twice with no table named, and the table's cursors were then deleted. The table had every reading once, but the manual's job missed 29 to 80 of 100 new ones.

**The cause.** Both restores begin the same era, each at a random base, so in half of the shards the later rows have lower offsets.

**The fix.** A restore notes its newest era beside the backup, and the next begins above that. A rehearsal notes nothing, and a note that is older than the backup is ignored. Otherwise 31 drills would take offsets past what a JSON number holds.
At first a restore to new addresses without `--replace` noted nothing either, and said nothing of it, which a model found in checking the fix. Now only `--rehearsal` leaves the note out. The cost is that each drill of one backup without that flag takes an era.

**What remains,** as `unnoted-restore-stops-loading-job`. A copied file or a read-only place lacks the note, and the note lacks the first cluster's accepted losses. These were thought through for that, and none was built.

- A base that rises with the time of the restore. Two histories are told apart only if their bases differ by 2^38, which leaves 512 places in an era. That orders restores only coarsely, and those that fall together would be confused.
- An era that rises with the time. An offset has only 15 bits for all of a cluster's eras.
- An era that rises with the logarithm of the backup's age. About 100 eras for a restore would order two of one backup whose ages differ by a tenth. But a later restore of a newer backup would then always begin lower.
- A forwarder that refuses to store rows below its own. That ends the silence, but stores nothing until a third restore names the table. It is the next to try, perhaps with a command that begins a new era in a running cluster.

**The test.** The script of this name, and `TestASecondRestoreBeginsAboveTheFirst`, which also has the expected failure. The other tests of the forwarders delete the note, so that they still cover two restores in one era.
