# A crowded address can stop its whole shard's `plain` meters

**Who found it.** A tester, which was a model, showed it on real processes of dff7d400, while it tested the risk budget.

**How it showed.** With 3 shards, three frames of an unregistered meter came to an address at which 800 or 1,024 meters were in step. The shard's other `plain` meters, each alone at its address, then delivered none of 144 frames. The cap held.
By arithmetic, that lasts 14 hours with 3 shards, and outlasts a kept frame with over about 15.

**The cause.** Each failure costs one trial for each of the crowd's meters, and so empties a bucket that all of the shard's meters share.

**The fix.** None. It is open as part of `crowded-address-stops-plain`. 7f3933db had given small clusters more credit, so that [one foreign frame no longer stopped a crowd](one-stranger-stops-a-crowd.md). That let the largest crowds stop their shards too, so it was undone.
We tried never to overdraw the bucket for pairs. That mended the case of 800 meters, but 640 still emptied the bucket, and a crowd of 960 lost its own pairs.

**The test.** `verify.TestACrowdsDebtStopsNoMeterAtAnotherAddress` is the expected failure.

**Fixed at level 5,** by [refusing such a crowd](../crowded-addresses.md). The test now demands the same of the largest crowd that is allowed, with 3 to 4,096 shards.
