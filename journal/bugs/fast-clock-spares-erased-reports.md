# A clock that is ahead let late reports past an erasure

**Found** by a model, in the manual's own caveats, and as the cause of [a simulated leak](erasure-takes-heirs-reports.md).

**How it showed.** One node's clock was 13 minutes ahead. A report that was heard a minute before an erasure came after it, and was delivered once the meter was registered again.

**Cause.** A leader erased a late report only if every clock agreed that it came first. The fast one said that the erasure was 13 minutes older.

**Why it first stayed.** The nodes see the same if that clock is right, and the others were set back during an outage. No rule serves both. But that takes an outage and two wrong clocks, where the leak took one wrong clock and nothing else.

**Fix.** The leader goes by the latest time that two nodes have reached. A review had proposed the middle clock, which is the same for three nodes. For five or more it would let a majority of slow clocks cost a returned meter its backlog, whereas two right clocks are now enough in any cluster.
That alone left a second way. A node dates reports by its own clock unless that is over 10 s off, so one that is 5 s ahead stamped reports from the last 5 s before an erasure as later. The leader now takes that lead off, and stores the mended time with a report that it flags.

**What a check found.** That first fix narrowed a promise: after an outage of all nodes, one right clock must be enough. So the second-latest clock counts only for an erasure that the leader's process has run through, since no outage can lie between that and now. For an earlier one the latest counts, as before, and the leak stays as `fast-clock-after-a-restart`. It also stays while only two nodes run. Virtual machines that were all frozen without their kernels' knowledge look as if they had run through, until a second one has set its clock.

**Tests.** `simulation.TestOneFastClockSparesNoErasedReport`, `shard.TestALateReportIsErasedThoughItsSendersClockIsAhead` and `mesh.TestOneClockThatIsAheadIsNotTheLatest`.
