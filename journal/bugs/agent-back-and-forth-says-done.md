# After a restore, `status` calls a station `done` that lacks what an agent of 0.5 heard

**Found** by a model, as a tester of release 0.6.

**What it takes.** Rarer. A gateway's agent has gone back to 0.5, and is upgraded again between the backup and the loss.

**How it showed.** The readings of the time under 0.5 are lost, as the manual warns. But `status` says that the station has sent all again, so nobody looks for them.

**Cause.** An agent that stops leaves `whole` in `acknowledged/state1`, and one of 0.5 ignores that file. `Shelf.Open` in `internal/recall/shelf.go` then believes that no run came in between.

**Fix.** Every release rewrites the spool's `clock1` as it starts, and leaves out the fields that it does not know. That file now has a random `lineage`, which this release keeps from run to run, and which `state1` repeats. If they differ, the files are not whole, and the station is `partial`. A `clock1` that a power cut has torn has the same effect.

**What remains** is `agent-back-from-0.6-says-done`. An agent of 0.6 writes no lineage, so its files look the same whether or not one of 0.5 ran afterwards. To distrust them all would call each station `partial` after an ordinary upgrade. The files' times would tell, but a gateway's clock or a copy of its spool would then decide.

**The script** once passed without a fix, on a busy machine. It showed the bug on cfa3087f.

**Tests.** `station.TestAStationIsPartialIfAnAgentThatRemembersNothingHasHadItsSpool`, whose last case is expected to fail, and `TestFinds/agent-back-and-forth-says-done`.
