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

## The wrong keys also shut stations out

**How it showed.** After that fix, the find's script still failed in 5 of 21 runs of 0dcef1fb, in 5 of 21 of 3fdde3f7, and in 2 of 12 of 3f3d1d7e.
In those, 4 to 35 of the 1,000 sound meters' first frames had no reading after 40 s, nor had 110 to 338 of the corrected list's.

**Cause.** A station may spend only while it owes less than the bucket has left. The script's eight stations report in bursts, so the first can pay for all its frames, and the others then take the bucket down to its debt.
A build that printed each refused match showed levels of 126, 124 and 124 trials, beside debts of 126, 126 and 137. The next largest debt was 93, and no caution was left.

So eight stations were the edge of a larger bug. A copy of the script with fewer gave these readings, in one run each:

| stations | of the corrected 10,000, before | of the sound 1,000, before | after |
|---|---|---|---|
| 1 | 0 | 0 | All |
| 3 | 267 | 35 | All |

A shared agent counts as one station, and fared the same in a test.

| option | finding |
|---|---|
| A caution that keeps the level above the largest debt | One station alone still shuts itself out. And a forger's debt would make everyone's frames sit out |
| No debts in this bucket, or forgive them at each put | Joins are puts, so a forger could empty the bucket |
| Forgive one trial for each frame with a receipt, when another key comes | A test can have cost 32. A receipt does not say which bucket or station paid, and a frame that was kept before the wrong list came has none |
| Forgive a station whose frame matches, though it is shut out | Unsound. That trial was free, and would get its own frame believed |
| **An appeal** | Chosen. The others were rejected by reasoning, and not built |

**Fix.** The code is `verify/appeals.go` and `retry/shutout.go`.

1. The buckets remember what each frame has cost its station on the imported ground. They keep the last 1,024, in 16 bytes each, until that bucket is full.
2. In the look that a put sets off, such a frame is judged as if its station owed nothing.
3. If it is believed, that cost comes off the station's debt.
4. The frames that sat out, or came after the station was shut out, have no appeal. Their addresses get the put's look again once a pardon has let the station back in.

**Wrong guess.** That second look first came at the end of each round. After two wrong lists it met keys that the import had yet to put right. Their failures made the right frames sit out, and 987 of 1,200 came. It now waits for a second's lull in the puts, or for a minute.

**The accounting.** The cap needs two things, and debts are part of neither.

- *No bucket pays out more than it was given.* A pardon changes no level, and a frame on appeal needs twice its stake in the bucket, as any newcomer's does. So every row of [the sum](../../docs/risk.md#the-sum) stands.
- *Whether a trial counts does not depend on its outcome.* An appeal is earned by an earlier failure that was paid for, and applies to a match and a failure alike. Only a believed match wins a pardon. An address is listed for the second look by its stake and its station's debt, whether its frame matched or not.

With a MIC of 4 bits, a forger that was shut out had its frames tried under new keys. Its 16,498 charged trials foretold 1,100 ± 33 wrong deliveries, and 1,148 were seen. That test fails if only matches get the appeal.

One rule of sharing is looser. A second wrong list is charged for frames on appeal, so one station's debt can pass half of the bucket. That takes an operator's put at each of those addresses, and the caution still slows it.
A [later check](../runs/check-of-appeals.md) found that a forger's frames are charged again under the right list too, and gave a station that is shut out a caution of its own.

Appeals begin at level 5, since an earlier program would take their records for charges. A leader makes these choices, and followers store the bytes. A split copies any appeals, and level 4 has none, so its logs replay as they did.

**Result.** The unchanged script passed 48 times running, four at a time on two cores, with all 11,000 readings each time. Of 400 seeded shards with 1 to 10 stations, 150 lacked readings before, and none does now.

**What remains.** Until the list is put right, its stations cannot be told from forgers, and the first frames that only they hear wait as above. That holds too if the wrong meters are only removed, or if they failed before level 5.
The addresses for the second look are in the leader's memory. After an election or a split during the correction, those frames wait in the same way.

**Test.** `TestACorrectedListLeavesNoStationShutOut`, `TestACorrectedListIsDeliveredWhicheverStationsHeardIt`, and `verify/appeals_test.go`.
