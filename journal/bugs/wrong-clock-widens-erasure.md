# A wrong time of day makes an erasure cover later readings

**Found** by a tester, which was a model, in seed 79100132 of `TestOverlappingFaults` on f8c175ab. It was not shown on real processes, which share one machine's clock.

**How it showed.** A meter was erased, and joined again. The calendar then leapt by a week, and all nodes lost power before any shard's clock had seen that. The meter lost 36 readings. One node's time of day was eight months behind.

**Cause.** A late report is erased [if two clocks agree](U10-spooled-frame-outlives-erasure.md) that it came first. The shard's clock says so of every report for 8 s, to allow for a slow request, and of a backlog whose wait includes a time in which that clock stood still.
Then only the times of day decide. The simulation excused the first case, but no known issue listed either, though the promises say that they do not depend on the time of day.

**Not fixed.** The leader could compare the sender's time of day with the eraser's, but it cannot tell a clock that is behind from a request that was slow. Delivering such a frame would undo an erasure. Nothing was built.
The simulation now counts the 8 s on the shards' clocks, so that it excuses just this issue.

**Test.** `shard.TestAWrongTimeOfDaySparesTheFramesJustAfterAnErasure` is expected to fail. With clocks that agree, the same frame is delivered.
