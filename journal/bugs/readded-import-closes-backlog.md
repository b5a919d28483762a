# The import of a removed meter's new session overtook a backlog

**Who found it.** A tester, which was a model, showed it on real processes of 03410128, while it tested the core.

**How it showed.** Meters were removed and given new keys. Their export, with counter 4, was imported before a station had sent their first four frames. All of those got `counter_too_old`.

**The cause.** The registry knew a meter by the sessions that its new one replaces, and a removed meter has none of those.

**The fix.** It is that of [pending-opens-first-import](pending-opens-first-import.md), and has no further cost. The listings include a removed meter's sessions until their rows are freed, which takes at least 72 hours. After that the meter is a new one.
A meter that had only a pending session met the same mistake, and is known now too.

**The test.** `registry.TestAMeterWithNoCurrentSessionIsStillKnown`. The simulation had modelled the mistake. It now owes those readings, unless the removed rows may have been freed, when it accepts either outcome.
