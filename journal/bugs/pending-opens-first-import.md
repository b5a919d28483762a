# A pending session made a first import close no counters

**Who found it.** A tester, which was a model, showed it on real processes of 03410128, while it tested the core.

**How it showed.** New meters were imported at counter 100, each with a pending session. Their frames 96 to 99 were then delivered, though the network server had handled them. 94be405 refused them.

**The cause.** The fix of [sync-overtakes-backlog](sync-overtakes-backlog.md) took any meter with two sessions for a known one, even if the same call had just brought both.

**The fix.** The registry reads the meter's listings. A meter is new if they name only sessions of this call, and then its oldest session closes counters. The standing `ADDED` would not do, since the repeat of a call that failed halfway gets `KNOWN`. This needs no level.

**The cost.** A call with counters above 0 runs one more command in each of its meters' home shards. Its time was not measured.

**The test.** `registry.TestAPendingSessionDoesNotMakeANewMeterKnown`.
