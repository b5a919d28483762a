# A node with a slow clock disabled a meter too early

**Found** by a model, in a review of release 0.6.

**How it showed.** A node that was an hour slow took a disabling, and a frame from 30 minutes before it expired.

**Fix.** A disabling, and a disabled device's return, are dated by the middle one of the clocks that the node hears.

**What else was considered.** The latest clock would lose nothing, but one that is a year fast would undo every disabling for that year. The shard's own clock stands still in an outage.

**Limit.** A report is dated by the node that takes it, and keeps no trace of that clock. So a fast node still makes a backlog look later than its session's lapse. `TestABacklogIsDeliveredThroughANodeWhoseClockIsFast` expects that to fail, as `fast-clock-strands-a-cold-backlog`. No alert tells of clocks that disagree.

**Test.** `TestOneWrongClockDoesNotMoveTheTimeOfADisabling` in the simulation.
