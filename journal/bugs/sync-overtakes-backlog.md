# New keys overtook a station's backlog

**Who found it.** A tester, which was a model, showed it on real processes of 94be405, while it tested kept frames.

**How it showed.** Known meters joined again, and `sync` or the nightly import stored their new sessions before a station had sent the frames. All got `counter_too_old`. With the import, an hour's delay was enough.

**The cause.** A new session began at the put's counter. `sync` worked round that only up to counter 128, and the import not at all.

**The fix.** The registry puts a known meter's new session from 0 first, and then with its counter, which leaves the lower ones open. `sync` does that for every session, since no operator chose its counter. This needs no level. Only the first import of a meter closes counters.

**The cost.** Each session from `sync` takes a page of the gap table, about 40 bytes, and `sync` puts each session twice. A recorded frame from before a meter's first `sync` can be delivered, once.

**The test.** `registry.TestOnlyANewMetersImportClosesCounters`. The simulation now owes those readings.
