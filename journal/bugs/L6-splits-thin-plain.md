# Splits left `plain`'s buckets too small (L6)

**Found** by a model that tested splits on 94be405, as real processes.

**How it showed.** After splits into 384 shards and a list of 22,000 wrong keys, 5% of sound meters' first frames waited.

**Cause.** The cap allows the opening balances of only 48 shards, so each had 80 trials in a bucket, and the unlucky ones ran dry.

**Fix.** The balances stay, since the cap does. But wrong keys no longer empty a bucket of any size, and the surplus fills a small shard's buckets as high as any other's. [L5](L5-wrong-keys-stop-plain.md) has both changes, with their cost and what remains. The second [passed the cap](bursts-pass-the-cap.md), so a small shard now saves only what it opened with.

**A second cause.** Two of the corrected list's 22,000 frames still waited. That list comes in two puts, so a meter of the first can share its address with one whose key is still wrong. Such a failure makes the next frames sit out.
Now those get the same look again, if more addresses were delivered in that round than sat out. A list that is mostly wrong gets no second round, so it drains the bucket no faster. Only other addresses' outcomes decide this, so the cap holds.

**Test.** `TestAFewKeysThatAreStillWrongHoldUpNoFrameOfACorrectedList`, and `TestAListWithWrongKeysLeavesEnoughForItsCorrectionAndForLaterLists`, in its case of 384 shards.
