# A restore that reads a standby repeats what that had yet to apply

**Who found it.** A tester, which was a model, showed it on real processes of db888d70.

**How it showed.** `restore` read a standby that was behind in applying its commits. After the promotion the table got 503 readings twice.

**The cause.** A forwarder that found its name among the stores that `restore` had read filtered nothing.

**The fix.** Every forwarder reads back its store when it meets a reading in doubt, as those of unnamed stores did. The other way was to store the cursors that `restore` saw, and to compare them. That needs a new field, and equal cursors do not prove equal rows.

**The cost.** A named store's forwarder also holds new readings while it reads back, and keeps 12 bytes for each reading since the backup. That was not timed. A forwarder of 0.6 still trusts the name.

**The test.** `TestATableGetsNoRepeatThoughTheRestoreReadACopyThatWasBehind`.
