# If a node restarts between a handover of keys and the former meter's erasure, a quiet shard can erase the heir's backlog

**Found** by a model, as a tester of release 0.6.

**What it takes.** One ordinary fault in a quiet shard, as a small cluster has while its gateway is offline. One node is restarted between the handover and the erasure.

**How it showed.** The heirs in the shard that this node leads lose their clean spooled frames from the handover on, for about as long as the shard had been idle. No shard was down. `erasure-withholds-heirs-reports` lists only an outage of the whole shard.

**Cause.** The handover's time of day was derived from its age on the shard's clock, which loses a quiet shard's idle time at a restart.

**Fix.** The ended row stores the time of day as the handover is applied. One from an earlier level is still derived, but only once. [The design](../dated-erasures.md) has the costs.

**Tests.** `registry.TestTheModelOfErasureHoldsInTheStoriesThatBrokeIt`, which has its story, and `shard.TestAnErasureSparesTheHeirsBacklog`. The tester's script is `TestFinds/restart-moves-the-handover` in `experiments/finds`.
