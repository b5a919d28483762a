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

**Test.** `TestAListWithWrongKeysLeavesEnoughForItsCorrectionAndForLaterLists`, `TestTheSurplusRefillsPlainsBucketsForAllLeaders`.
