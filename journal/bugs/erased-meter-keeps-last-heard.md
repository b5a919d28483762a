# An erased meter's last reading was listed again when the meter returned

**Found** by a model, in the [check of the meters' accounts](../runs/check-of-accounts-0.7.md). No release has it.

**How it showed.** A meter with an interval rejoined, used a pending session, or had its counter raised or its interval changed. It was then erased and imported again. `meters export --silent` gave the time and the station of its last reading before the erasure.

**Cause.** From level 6 a session keeps a note of that reading (`stats/lastheard.go`). The note went only with the session's row, which outlasts an erasure by three days.

**Fix.** An erasure drops that note, and any hearings that have yet to be passed on. Lower levels have no such notes, so their logs replay as before.

**Test.** `TestAnErasedMeterReturnsWithNoLastReading`.
