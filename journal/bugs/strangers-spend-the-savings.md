# Strangers' frames can keep a lone far frame waiting until it expires

**Found** by following up the last sentence of [L2](L2-lone-far-frame.md), which had no test. It is real, and open.

**How it shows.** A shard has the income of 2 transmissions a second, which is a 15,000th of the least that a cluster has, and an empty bucket for far counters. Strangers each send one `lean` frame, at the address of a meter that has never been heard.
A registered meter then sends one intact frame, 5,000 counters on. Each figure is a single run, on a simulated clock.

| strangers | the frame's wait, while repair spends all that it may | with no repair |
|---|---|---|
| 8 | 15 hours | 3 hours |
| 32 | 21 | 34 |
| 64 | 32 | 37 |
| 128 | 53 | 43 |
| 256 | **It expires** | 17 |
| 512 | **It expires** | 17 |

In proportion, a cluster would need two to four million such addresses, and three days in which repair never rests. That is an estimate, and no cluster was run. Why the waits with no repair rise and fall was not traced.
Strangers' `plain` frames at 256 addresses added only 2 s, and 64 tagged frames at one address added nothing.

**Why it stays.** Only the search tells the frame from a stranger's. To pay first for the frames that have matched would leave the failures uncounted, and so pass the cap. A larger share of the income would only move the limit.

**Test.** `TestALoneFarFrameIsSavedUpForBehindStrangers` has the expected failure.
