# A wrong time of day makes an erasure cover later readings

**Found** by a tester, which was a model, in seed 79100132 of `TestOverlappingFaults` on f8c175ab. It was not shown on real processes, which share one machine's clock.

**How it showed.** A meter was erased, and joined again. The calendar then leapt by a week, and all nodes lost power before any shard's clock had seen that. The meter lost 36 readings. One node's time of day was eight months behind.

**Cause.** A late report is erased [if two clocks agree](U10-spooled-frame-outlives-erasure.md) that it came first. The shard's clock says so of every report for 8 s, to allow for a slow request, and of a backlog whose wait includes a time in which that clock stood still.
Then only the times of day decide. The simulation excused the first case, but no known issue listed either, though the promises say that they do not depend on the time of day.

**A first verdict** was that no fix exists, since the leader cannot tell a clock that is behind from a request that was slow. That is true of one request, but not of a link.

**Fix.** Each probe of a link now carries the sender's monotonic clock and its time of day. A delay can only make those seem earlier, so the quickest probe gives a lower bound on both. That gives three things:

- A request says when its reports were dated on the sender's monotonic clock, and each hop translates that. So its time on the way is measured, and the allowance of 8 s is gone.
- An erasure is dated by the earliest time of day among the nodes, and a report is flagged only if it precedes the erasure by the latest, and by the shard's clock. Two majorities share a node, so clocks that are wrong by any constant lose nothing.
- If less time of day has passed than the shard's clock shows, all clocks have been set back, and nothing is flagged.

The simulation no longer excuses the 8 s, or the time in which a shard's clock stood still. It excuses only a frame whose batch's wait truly reaches back to the erasure.

**What remains** is `all-clocks-set-back`. Take an erasure, an outage of two hours in which every clock loses one, and a report that has waited 90 minutes. Every clock and every byte is the same as after an outage of one hour, when that report must be erased.
The other choice is to erase no report whose wait spans an outage. Each restart of a single node would then undo the erasure of what stations still hold, with no fault at all, so it was not built.

**Tests.** `shard.TestAWrongTimeOfDaySparesTheFramesJustAfterAnErasure`, `shard.TestAWrongTimeOfDaySparesTheBacklogOfAnOutage`, which has the expected failure, `simulation.TestNoWrongClockWidensAnErasure` and `mesh.TestAPeersClockIsReadFromItsQuickestMessage`.
