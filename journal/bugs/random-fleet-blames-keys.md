# In a fleet of random payloads, `status` blamed a few meters' keys

**Who found it.** A model saw it once, in a run of 3M meters on 94be405.

**How it showed.** All payloads were random. `status` said that those of 112 meters looked random, unlike the others'.

**The cause.** Up to one random payload in 1,000 has many zeros, and every reading is screened for that. Only the 4,096 watched meters of a shard can count as random, and only after four readings. So in a large fleet chance outvoted them.

**The fix.** Zeros count as order only if one in 64 of a type's screened payloads has many.

**The test.** `garble.TestALargeFleetOfRandomPayloadsNeverLooksOrderly`.
