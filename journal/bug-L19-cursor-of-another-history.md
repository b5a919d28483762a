# A cursor of another history can pass for a valid one (open)

**Found** by a model that read the journal of 94be405. It was never seen on real processes.

**How it would show.** A survivor that missed one accepted loss begins the same era at the next. If the two random bases lie within a feed's length of each other, a cursor of the other history skips readings, about once in 70,000 for a billion readings.
Two restores of one backup with no witness are the same case.

**Why it stays.** The two histories never meet, so only chance or the clock can keep their offsets apart.

| considered | why not |
|---|---|
| More random bits | Offsets must stay exact in JSON's 53 bits, and released consumers find the era at bit 48 |
| A base from the clock | Losses come close together, so their bases would too, which is worse than chance |
| A history's name beside each cursor | Released consumers store one number for a shard |

**Test.** `TestACursorOfAnotherHistoryIsRefused` is expected to fail.
