# History missed a flipped parity bit beside a burst

**Found** by the seed 1 of `TestHistoryRepairsTheFirstReadingAfterDaysOfSilence` on d41f45e4, which gave 23 of 24 readings.

**How it showed.** One `lean` copy had its bytes 15 to 26 garbled. Its sender and counter were found, and no candidate was right.

**A wrong guess.** The meter's register had risen 3.5 standard deviations less than expected, so this looked like a limit of prediction. But the decoder's own prices gave the true frame odds of 29 bits, where 4 end a search. It was never offered.

**Cause.** The burst's last flip was the second chunk's parity bit, after 14 bits that had stayed right. Those were predicted, so they ruled out a burst there, and the parity bit was not among the unknowns. No other bit can settle just its equation.

**Options.** Each figure is from one seeded run. The first two columns count the misses among 40,000 lone copies with those bytes garbled.

| option | steady registers | water meters | recovered of 100 with that bit flipped |
|---|---|---|---|
| As it was | 9 | 13 | 1 |
| Look for one flip that settles all equations after the likely ones | 1 | 12 | 16 |
| Give the parity bits a chance of at least 1/1,024 in a trail's first solve | 9 | 13 | 1 |
| **At least 1/256** | 0 | 3 | 90 or more |
| At least 1/64 | 0 | 2 | 90 or more |

The look for one flip fails whenever the burst also covers a bit that is uncertain. With the usual damage the chosen fix changes next to nothing. These are the readings recovered of 8,000, before and after:

| damage | `lean` | `spread` |
|---|---|---|
| `mixed` | 6,812 and 6,812 | 7,864 and 7,865 |
| `long-bursts` | 6,312 and 6,310 | 6,926 and 6,926 |
| `bytes` | 7,323 and 7,323 | 7,850 and 7,850 |

The counted work rose by 0.3% at most.

**Test.** `TestAFlippedParityBitIsFoundBesideABurst`. The simulation's test is unchanged.
