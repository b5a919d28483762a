# A run of splits shut out subscriptions and removals

**Found** by a model that tested the core on db888d70.

**How it showed.** While 96 shards were split on nodes 60 ms apart, a known subscription failed to start, and removing one meter took 67 s.

**Cause.** Such calls go to every shard under one ticket. Any split meanwhile makes them begin again, and the splits followed each other faster than a call took. Only erasures made a split wait.

**Fix.** A split also waits for the removal of meters, and for the registration or removal of a name. The client repeats a call on a name for as long as shards split, as it did a call on meters.

**Cost.** Such calls delay a split by 2 s, and by at most 8 s if they keep coming.

**Tests.** `TestASplitWaitsOnlyForChangesThatGoToEveryShard` and `TestACallOnANameIsRepeatedForAsLongAsShardsSplit`.
