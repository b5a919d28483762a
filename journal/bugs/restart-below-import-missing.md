# A meter that counted again was delivered and missing at once

**The bug.** A meter with an interval was first imported at 600, and then counted again from 0. Those counters are open at level 5, so all ten of its readings were delivered. But `report` called eight of them missing. No release had it for an import.

**The cause.** The accounts took every lower counter for a backlog, which does not move the time at which a meter was last heard.

**The fix.** A reading from below the horizon moves that time if it was heard at least half an interval after it, and its time is no guess. What was due in between counts as unheard. A backlog that is wrongly dated now takes that back with its later counters, as before.

**The tests.** `TestAMeterThatCountsAgainBelowItsImportMissesJustTheReadingsThatNeverCame`, and `TestABacklogFromBeforeAnImportIsNotMissingThoughItIsDatedNow`.
