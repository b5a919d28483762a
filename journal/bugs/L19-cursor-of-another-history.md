# A cursor of another history can pass for a valid one

**Found** by a model that read the journal of 94be405. It was never seen on real processes.

**How it would show.** A survivor that missed one accepted loss begins the same era at the next. If the two random bases lie within a feed's length of each other, a cursor of the other history skips readings, about once in 70,000 for a billion readings.
Two restores of one backup with no witness are the same case.

**Why no fix exists for a cursor of one number.** The two survivors may have the same disk, and never hear of each other. So any base that one can choose, the other can too, and only chance or the clock keeps them apart.
When they choose alike, a consumer of this history and one of the other send the same request. The first must go on from there, and the second must be refused.

| considered | why not |
|---|---|
| More random bits | Offsets must stay exact in JSON's 53 bits, and released consumers find the era at bit 48 |
| A base from the clock | Losses come close together, so their bases would too, which is worse than chance |
| A history's name beside each cursor | Released consumers store one number for a shard |

**Test.** `TestACursorOfAnotherHistoryIsRefused` is expected to fail.

**Ending.** A cursor now has [the name of its history](../named-histories.md) beside it, of 64 random bits, and one that needs a name and has none is refused. The proof above held only for a cursor of one number.
The test moved from the numbering to the feed's server, with the same two histories and the same salt.
