# One foreign frame stops a thousand `plain` meters at its address

**Who found it.** A tester, which was a model, showed it on real processes of 2aa58fba, while it tested the fixes of the risk budget.

**How it showed.** With 3 shards and 1,000 meters in step at one address, none of the 2,000 frames after a foreign one was delivered in 70 s.

**The cause.** [The limit on overdrafts](crowded-address-plain.md), which the cap needs, leaves no credit for a pair after such a failure.

**The fix.** None. A larger credit for all passes the cap, and one for small clusters [let the crowd stop other meters](crowd-debt-stops-whole-shard.md). It is open as part of `crowded-address-stops-plain`.

**The test.** `verify.TestACrowdsPairsAreBelievedAfterAStrangersFrame` is the expected failure.

**Fixed at level 5,** by [refusing such a crowd](../crowded-addresses.md). The test now demands the same of the largest crowd that is allowed, with 3 to 4,096 shards.
