# An outage's counters gave way to single losses

**Found** by a model that compared the promises of 001dc447 with those of 94be405.

**How it showed.** A meter sends every 10 s, and loses one frame in 50. A station's backlog of it came a week late. Level 3 delivered it, and level 4 called it too old.

**Cause.** [L1's fix](L1-backlog-too-old.md) gave every gap a week, and dropped the oldest when there was no room. It also took out the promise that single lost counters give way first, and the words "however late".

**Fix.** When a session or the table is at its limit, the gaps of single losses go before those of outages. Among those over a week old, outages get twice the room. The promise has its earlier words again.
An outage is eight counters in a row, even if a page has cut them.

**Wrong guess.** The first form counted a page's open counters, as 94be405 did. A tester, also a model, showed on e7e23713 that at 12% loss most pages then passed for outages, and the real one still went first.

The old gaps still have far less room than the table's limit, as on 94be405, which dropped an outage's after seven days at the same size.

**Cost.** Up to 5 bytes more for each session. It is a rule of level 4.

**Tests.** `counters.TestManySingleLossesAreNoOutage`, `counters.TestSingleLossesGiveWayBeforeAnOutage` and `counters.TestOldSingleLossesGiveWayBeforeAnOldOutage`.
