# A restore can serve again the readings that came while `meters erase` ran, if the meter is registered again

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Rarer. A meter sends between the start of the call and the end of its session, and is registered again. That was about a second in a call for 20,000 meters.

**How it showed.** Readings that were delivered, and then erased by that call, are served again after the restore.

**Cause, mostly from reading.** The live erasure covers all that came before its last round. Its record and its marks have the time at which the call began (`EraseMeters` in `internal/server/admin/erase.go`).

**What would be right.** The marks and the record have a time from after the sessions ended.

**Test.** `experiments/finds`: `TestFinds/restore-revives-readings-of-the-call`, which is expected to fail.
