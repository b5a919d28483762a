# Figures and answers took an uncertain time for a fact

**Found** by a model that tested [uncertain times](../uncertain-times.md). `explain` showed it with a real agent and real nodes. The two figures were found by reading, and shown by their tests.

**How it showed.** A gateway whose clock was a day behind spooled some readings across a reboot. They were flagged, but:

- The accounts counted 96 missing readings for each of its meters that has an interval of 15 minutes, and never took them back.
- `meters history` showed the same 96 as overdue.
- `explain` and the dashboard printed the guess with no mark. `explain` also left out a damaged copy whose guessed time lay outside its neighbours', and said that nothing was heard.
- `meters correct --since` passed over such a reading.

**The fix.** A guess that puts a meter's newest reading before its last one cannot be right, so the schedule dates that reading by its counter and interval. Other guesses are still believed, since most gateways run NTP.
A history counts no silence that begins or ends at a guess, and says "at least". The other three heed the flag.

**What is left.** A reading still counts for the day of its guessed time. A session's first reading is counted as if it came no earlier than its put, so a true silence before that is not missing.

**Tests.** `shard.TestAGatewayWhoseClockWasBehindMakesNoReadingMissing`, `report.TestAGuessedTimeShowsNoSilence` and `commands.TestNoAnswerTakesAnUncertainTimeForAFact`.
