# A shard that begins again after an accepted loss can deliver an erased meter's backlog

**Found** by a model, as a tester of release 0.6.

**What it takes.** Rarer. A shard loses all its replicas, while a gateway still holds reports with damaged addresses from before an erasure that the operator does not count as recent.

**How it showed.** The meter's own shard lost nothing and has its mark, yet the copies that fall into the emptied shard give their readings.

**Cause.** The shard caught up in epoch, but knew of no erasure, so its leader flagged nothing.

**Fix.** A missed epoch counts as an erasure at that moment. The shard now catches up at the start of a term, and from its census, which also ends `emptied-shard-lags-in-epoch`. [The design](../dated-erasures.md) has the costs.

**Tests.** `shard.TestAShardThatHasMissedAnErasureLeavesEarlierReportsToItsMarks` and `registry.TestACensusBringsAnEmptiedShardIntoTheOthersEpoch`. The tester's script is `TestFinds/emptied-shard-leaks-erased-backlog` in `experiments/finds`.
