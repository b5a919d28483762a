# One stalled connection to a bucket stopped all backups, or hung a restore

This is also `stalled-download-hangs-restore`.

**Found** by a model, as a tester of real buckets' behaviour.

**How it showed.** One connection stopped moving bytes and stayed open. The scheduler stored nothing and logged nothing for 25 minutes, and would have waited four hours. `restore` waited without end.

**Cause.** The library's only limit is on the wait for an answer's headers.

**Fix.** Every connection to a bucket is closed once it has moved no byte for a minute. The library then repeats an upload's part, and our own reader a range, on another connection. If those tries fail too, so does the backup or the restore, with the reason.

**Test.** `ops/backup/place`: `TestARequestThatStallsIsRepeatedOnAnotherConnection`.
