# One list with wrong keys held up every new `plain` meter (L5, L6)

**Found** by a model that tested kept frames on 94be405, as real processes.

**How it showed.** 10,000 `plain` meters were imported with wrong keys, and each sent a frame. None came when the keys were put right, nor did the first frames of 1,000 sound meters.
After splits into 384 shards, whose buckets are an eighth as large, a list that 48 shards could bear held up 5% of sound meters (L6).

**Cause.** Each first frame failed, and was charged to the bucket for imported counters until that was empty. It earns under 5 trials a day in a shard.

**Fix.** A frame that would not be believed costs nothing. So once that bucket is below 40%, each failure that it pays for makes the next few first frames sit out, by the cube of how low it is.
The corrected list then fails nowhere, and is believed from what is left. A frame's turn to sit out is settled by other frames alone, so the cap holds. [The surplus](../budget-surplus.md) then refills the bucket, and refills a small shard's up to the full 640 trials.

**Wrong guess.** The surplus alone is too slow: the whole cap buys 11,000 of these trials a day.

**Cost.** A leader logs the buckets whenever the surplus has added a trial, which is every few minutes while one is low.

**What remains.** A sound meter's first frame that comes among the failures may sit out too, since nothing but the MIC tells them apart. It comes with the meter's second frame, or at a look that the meter's silence sets off within 80 hours of its import.
Enough forged or foreign frames can empty any bucket, and the cap leaves no fix for that. Promise 2 allows both waits.

**The find's own script still fails by chance.** It had passed whenever it was run once. On a busy machine it failed in 5 of 21 runs of 0dcef1fb, and in 5 of 21 of 3fdde3f7.
In those, 4 to 35 of the 1,000 sound meters' first frames had no reading after 40 s, nor had 110 to 338 of the corrected list's. In every run, the sound meters' all came with their second frames.
One station's part of one shard is about 104 of the list and 10 of the sound meters. So the wrong keys probably leave a station shut out of a shard now and then, as a forger would be. That was not traced.

**Test.** `TestAListWithWrongKeysLeavesEnoughForItsCorrectionAndForLaterLists`, `TestTheSurplusRefillsPlainsBucketsForAllLeaders`.
