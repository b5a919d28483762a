# A counter that is used again within a second gets the other reading's verdict

**Found by** a model that ran an outside checker against three nodes, with no fault, while 1% of readings used their meter's last counter again. It shows on 94be405 and on ce6d441f.

**How it shows.** A damaged copy of the second frame is called `recovered`, and names the first. Of about 403,000 reports, that was so for 2 on 94be405, and for 8 and 11 in two runs since [U2](U2-old-readings-verdict.md) was fixed.
No reading is wrong. The second reading could not have been delivered, since its counter is used, but this verdict hides its loss. Its clean copies still get `counter_reset`.

**Cause.** `HasCopy` asks for no part of the tag if another station heard the reading on the same channel within a second. That rests on a class A meter listening for a second before it sends again.
The checker's busiest meters send many frames a second, on 48 pairs of frequency and spreading factor. With 4% of counters reused, two runs gave 69 such verdicts.
In each, both frames were on one channel within about a second, and the meter was `plain`, `lean` or `strong`. Those end with their tag, so another tag looks like one burst.

**Wrong guesses.** Neither the search's choice of sources nor a missing digest is the cause: the checker passes once that one rule is off.

**Why no fix exists.** Let two readings of one counter differ in a few bytes. The first is delivered, and 300 ms later another station reports a frame on its channel, with damage over those bytes and the tag.
The report is the same whether it is a slow copy of the first or a prompt one of the second. One needs `recovered`, and the other must not have it.
Refusing both is [U4](U4-true-copy-called-too-damaged.md), for meters that never restart.

**What was tried.** Each row is one run of 20 s and about 403,000 reports, with 4% of counters reused. About 213,000 were damaged copies of delivered readings.

| a copy needs no tag within | copies that name the other reading | true copies not called `recovered` |
|---|---|---|
| 1 s, as now | 36 | 11,728 |
| 250 ms | 7 | 11,955 |
| Never | 0 | 18,137 |

The last passes the checker, but takes the verdict from about 180 true copies for each one that it mends. It also fails `TestCopiesWhoseDamageLiesInDifferentChunksAreSpliced`, since a copy that a reading was spliced from loses its verdict.
250 ms does not end the bug. It looks cheap only because 95% of the checker's copies come within 100 ms, and a station on a slower link would pay the last row's price. Neither was taken.

**Test.** The expected failure `TestACounterThatIsUsedAgainWithinASecondSharesNoVerdict`, in `internal/core/shard`.

**Ended at level 5.** Such a verdict is now marked `presumed`. See [the decision](../proved-verdicts.md).
