# Splits left `plain`'s buckets too small (L6)

**Found** by a model that tested splits on 94be405, as real processes.

**How it showed.** After splits into 384 shards and a list of 22,000 wrong keys, 5% of sound meters' first frames waited.

**Cause.** The cap allows the opening balances of only 48 shards, so each had 80 trials in a bucket, and the unlucky ones ran dry.

**Fix.** The balances stay, since the cap does. But wrong keys no longer empty a bucket of any size, and the surplus fills a small shard's buckets as high as any other's. [L5](bug-L5-wrong-keys-stop-plain.md) has both changes, with their cost and what remains.

**Test.** `TestAListWithWrongKeysLeavesEnoughForItsCorrectionAndForLaterLists`, in its case of 384 shards.
