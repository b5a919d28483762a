# `explain` missed expired evidence once the meter had joined again

**Found** on real processes by a tester, which was a model. Two meters sent the counters 0 to 9, and joined again. After `--history` had passed, `explain` of counter 9 was `complete`, and said that it may not have been sent yet.
A meter that had not joined again got the right answer.

**Cause.** An earlier session was chosen only if it had records of the counter, and only the chosen one was tested for expiry.

**Fix.** If there is nothing to show, every session that was asked about is tested. `TestExplainAndHistorySayWhatHasExpired` covers it.
