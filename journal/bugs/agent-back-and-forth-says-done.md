# After a restore, `status` calls a station `done` that lacks what an agent of 0.5 heard

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Rarer. A gateway's agent has gone back to 0.5, and is upgraded again between the backup and the loss.

**How it showed.** The readings of the time under 0.5 are lost, as the manual warns. But `status` says that the station has sent all again, so nobody looks for them.

**Cause, mostly from reading.** An agent that stops leaves `whole` in `acknowledged/state1`, and one of 0.5 ignores that file. `Shelf.Open` in `internal/recall/shelf.go` then believes that no run came in between.

**What would be right.** The station is `partial`. The agent could note something that every release changes when it opens the spool.

**Test.** `experiments/finds`: `TestFinds/agent-back-and-forth-says-done`, which is expected to fail.
