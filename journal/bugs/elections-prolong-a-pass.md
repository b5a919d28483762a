# Each new leader began a pass's wait for the backlog again

**Found** by a model that read the second pass. It was not shown on real processes.

**Cause.** The pass for live copies waits while a backlog drains, for at most half of the history's reach. Only the leader's memory had the start of that wait. With a long drain and some elections, the copies could leave the history unsearched.

**Fix.** The pass also goes once its first verdict is half of the reach old. Every replica knows that from the ages of its verdicts.

**Two other leads of second passes** were read and left. A pass that waits for a station's room for kept frames skips nothing, and holds up only its round, for a minute. A pass over all addresses can be slower than a large cluster's traffic, which is a matter of speed, and was not measured again.

**Test.** `core/shard`: `TestThePassForLiveCopiesWaitsForTheBacklogButNotForGood`.
