# An erasure that was refused as out of date still erased

**Found** by a model that tested erasure on 03410128, as real processes.

**How it showed.** A call with an outdated ticket failed and removed nobody, but 37 to 47 of 50 readings were erased.

**Cause.** The call reserved its room with a real erasure in every shard, and only the shards that had seen the later change refused it.

**Fix.** Every shard is first asked whether it would refuse, which costs one more command in each. The early listing stays, since [a twin](erased-twin-delivered.md) would otherwise get the frames between the removal and the erasure. So a call that is overtaken between its own steps can still have erased.

**Test.** `TestTheCheckOfAnErasureWithholdsNothing`, for the shard's part.
