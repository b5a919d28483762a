# A node with a slow clock disabled a meter too early

**Found** by a model, in a review of release 0.6.

**How it showed.** A node that was an hour slow took a disabling, and a frame from 30 minutes before it expired.

**Cause.** A disabling was dated by the clock of the node that took the call.

**Fix.** A disabling, and a disabled device's return, are dated by the middle one of the clocks that the node hears.

**What else was considered.** The latest clock would lose nothing, but one that is a year fast would undo every disabling for that year. The shard's own clock stands still in an outage.

**Reports.** They were still dated by the node that took them. So a fast node stranded a backlog, and a slow one delivered frames from after the disabling. A node now dates reports by the middle clock if its own is over 10 s from that.
The margin is there because a slow link makes a peer's clock seem behind. The node also needs a peer's last message to have shown the difference, or its own suspension would make all peers seem slow. With right clocks, a batch costs one more reading of the clock.

**Limit.** Neither of two nodes can tell whose clock is wrong, so each keeps its own. That is what is left of `fast-clock-strands-a-cold-backlog`. No alert tells of clocks that disagree.

**Tests.** `TestOneWrongClockDoesNotMoveTheTimeOfADisabling` and `TestOneWrongClockDoesNotMoveTheTimeOfABacklog` in the simulation. `TestABacklogIsDeliveredThroughAFastClockWhileANodeIsDown` has the expected failure.
