# An outage's counters gave way to single losses

**Found** by a model that compared the promises of 001dc447 with those of 94be405.

**How it showed.** A meter sends every 10 s, and loses one frame in 50. A station's backlog of it came a week late. Level 3 delivered it, and level 4 called it too old.

**Cause.** [L1's fix](bug-L1-backlog-too-old.md) gave every gap a week, and dropped the oldest when there was no room. It also took out the promise that single lost counters give way first, and the words "however late".

**Fix.** When a session or the table is at its limit, gaps that are over a week old go first, then those of single losses, and last those of outages. Among the old ones, outages get twice the room. The promise has its earlier words again.
A gap counts as an outage if it has 16 counters, or one at its edge, where a page may have cut a run.

The old gaps still have far less room than the table's limit, as on 94be405, which dropped an outage's after seven days at the same size.

**Cost.** Up to 5 bytes more for each session. It is a rule of level 4.

**Tests.** `counters.TestSingleLossesGiveWayBeforeAnOutage` and `counters.TestOldSingleLossesGiveWayBeforeAnOldOutage`.
