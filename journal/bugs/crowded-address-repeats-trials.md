# Kept frames at a crowded address came three a second

**Found** by seed 30 of `TestSingleFaults`, on a change that only reshuffled that run. A model traced it.

**How it showed.** About 760 frames waited at an address with five sessions. A minute after their keys had come, two that were owed still had no reading.

**Cause.** A look at that address took 100,000 paid trials, and each counter that a far search found set off another. So the budget went on the same failed trials again and again, and each find cost ten seconds.

**Fix.** The budget remembers the failures of a look that starved or had at least 4,096, and a later look passes over them. The same trial cannot succeed the second time, so no risk goes uncounted.
A trial is known by its frame, key, counter, profile, form and header, so a corrected session is tried afresh. In that run, the shard had spent 270,000 trials when the address was done, at 22 s. Before, it had spent 2.3 million at 84 s.

The first form left out the looks that only starved, and seed 73040450 on bb23cacf still failed, since it looks at 39 frames at a time. It passes now.

**Cost.** Up to 9 MB in a shard, for ten minutes after such a look.

**Tests.** `verify.TestLooksThatStarveGetFurtherEachTime` and `verify.TestALookAtACrowdedAddressPaysOnlyForNewTrials`.
