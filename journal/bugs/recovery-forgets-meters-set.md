# The steps of a recovery never say to repeat `meters set`

**Found** by a model, as a tester, by following the manual after a restore.

**How it shows.** After a backup, meters get firmware with another length of reading, and `meters set` registers that. The site is lost. The operator takes every step that the manual and `restore` give, and imports an export with keys and no settings. `cluster recovered` opens the cluster with no warning. The meters have their old length again, and none of their 30 clean frames gave a reading, in each of two runs and with release 0.6. With the change before the backup, all did. `status` then reports `bad_tag` and `wrong_length`, and the frames are kept for 72 hours. A type or an interval would go back with no sign.

**The promise.** docs/resend.md: each table and topic ends with every acknowledged reading. docs/backup.md says that the cluster may have forgotten "keys, consumers and revocations".

**The cause.** Neither "Opening a recovered cluster" nor `RecoverySteps` in `internal/ops/health/recovery.go` names settings. An import that leaves them out keeps the backup's, and counts as having given the session. The admin log names only the first 16 meters of such a call, so it cannot say which to set again.

A change that falls within the backup is worse. The topology is copied first, so it lacks the new length, which the later shards' sessions have. In one run, `meters export` then showed the right length for 21 meters, but the cluster did not take that length, also after an import with no settings. Another `meters set` mended it.

**Fix.** The manual and the printed steps have `meters set` repeated, from when the backup began. The restored cluster cannot know of a change that only the lost one had. They also have a meter's return repeated in its place among its removals, since the same tester found that removals first, and imports afterwards, lose the readings in between. A checker then [corrected those steps](repeated-set-shuts-out-readings.md).

**What remains.** The admin log still names only 16 meters of a call, and a length that is added during a backup still needs that repeat.

**Test.** The script of this name, which repeats the command if the steps say so, and passes only if all readings then come.
