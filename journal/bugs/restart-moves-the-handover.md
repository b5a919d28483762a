# If a node restarts between a handover of keys and the former meter's erasure, a quiet shard can erase the heir's backlog

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** One ordinary fault in a quiet shard, as a small cluster has while its gateway is offline. One node is restarted between the handover and the erasure.

**How it showed.** The heirs in the shard that this node leads lose their clean spooled frames from the handover on, for about as long as the shard had been idle. No shard was down. `erasure-withholds-heirs-reports` lists only an outage of the whole shard.

**Cause, mostly from reading.** A restarted node runs the shard's clock on from its own start (`Shard.Lead` in `internal/server/hosted/shard.go`), so the idle time is lost when it leads again. `markAddress` then dates the handover too late, as in 2.

**What would be right.** As for 2.

**Test.** `experiments/finds`: `TestFinds/restart-moves-the-handover`, which is expected to fail.
