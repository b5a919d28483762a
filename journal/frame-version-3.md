# Version 3 of `full`: the tag and checks go early

## The problem

On [demodulated damage](demodulated-damage.md), version 2 loses a fifth of the lost water readings. Nine in ten of those met a collision, which spoils the frame from some point to its end.
History stands in for the reading there, but not for the 95 slots and the check bytes. With 51 equations and about 7 bits' worth of trials, some 46 of those 103 bits must be heard, and one more for each bit of the reading that history cannot foresee.
Version 2 has not sent that many until its 60th nibble of 112.

## The layouts

A layout is written as groups, `slots:slots in a nibble`, from the address on. The other slots lie evenly over the rest of the frame, but for a last number of them at the end.
Each was scored by the real shards and search, on the fitting half of `day` and on `bytes`, with the recorded hourly water readings. Nearly all lines with a clean copy were dropped, which flatters a score by about half a point.
A cell rests on 5,000 to 10,000 lost readings. All layouts met the same damage, so their differences are good to about 0.2.

First, with a decoder that searched a copy whose end looked foreign only if it was certain of the sender:

| layout | `day` | `bytes` |
|---|---|---|
| Version 2 | 81.2 | 98.9 |
| 48:1.5 | 86.3 | 98.6 |
| 32:4 | 86.9 | 98.4 |
| 48:2 | 88.1 | 98.2 |
| 48:3, the first trial | 88.6 | 97.7 |
| 16:4, 36:1.5 | 88.6 | 98.3 |
| 28:4, 32:1, 8 | 88.4 | 98.2 |
| 24:4, 28:1.5 | 89.0 | 98.0 |
| 32:4, 20:1 | 89.0 | 98.1 |
| 72:3, with five times the candidates | 88.3 | |

A weak match at the meter's next counter now suffices, which gains 0.4 by itself:

| layout | `day` | `bytes` |
|---|---|---|
| Version 2 | 81.3 | 98.8 |
| 20:4, 36:1.5 | 89.6 | 98.0 |
| 28:4, 28:1.25 | 89.6 | 97.8 |
| **36:4, 20:1.25** | **90.2** | **97.3** |
| 40:4, 16:1 | 90.1 | 97.3 |
| Two packed groups of 28, 16 nibbles apart | 88.0 | 98.0 |

We had expected two groups to be best, since a burst must then span both. But collisions begin anywhere, and the gap gives nothing to those that begin in it.

| | `storm` | `day`, a leak | `day`, every 6 hours | `day`, gas | `bytes`, a leak | `long-bursts` |
|---|---|---|---|---|---|---|
| Version 2 | 96.4 | 68.4 | 72.5 | 75.1 | 91.7 | 90.3 |
| 16:4, 36:1.5 | 97.7 | 76.0 | 77.5 | 78.9 | 90.5 | 88.1 |
| 24:4, 32:1.5 | 97.7 | 77.4 | 78.6 | 80.8 | 90.8 | 87.1 |
| **36:4, 20:1.25** | 97.8 | 79.1 | 79.1 | 81.5 | 91.3 | 86.1 |

## The choice, and its price

The goals were 89% on `day`, with at most half a point lost on the project's own models. **No layout that we tried has both,** and we think that none does. A collision needs about 46 + *H* unknown bits to be sent early, where *H* is the reading's surprise, and one burst may take only about 57.
Wherever those bits lie close together, a long burst can take them. The layouts that lose half a point on `bytes` reach about 88.5 on the fitting half, and 86 on the other.

We took the layout that is best on every column of demodulated damage, since that is the better evidence of what a network has. It loses 1.5 points on `bytes` and 4 on `long-bursts`. Meters of version 2 lose nothing, and the benchmarks keep that version.

The groups are in nibbles and not in shares of the frame, so the layout is the same at every data rate. In a short frame no slot comes later than in `spread`.

## The result

These are from `sim score` on whole logs, with 5,100 or 8,200 lost readings. Release 0.7 is first in each cell.

| water readings | the quoting half | the fitting half | all masks, laid on as in the first measurement |
|---|---|---|---|
| `day`, where the goal was 89 | 78.5, 87.7 | 80.7, 89.9 | 80.2, 89.0 |
| `storm`, where it was 97 | 94.7, 96.5 | | 94.6, 96.8 |

On `bytes` it recovers 97.2 / 98.2, where version 2 has 98.5 / 99.1. On `day` the search takes about half the time, and under a third of the failed trials.
Three nodes, of which one was killed, took 14,000 readings of version 3 with FOpts, noise and retransmissions. None was wrong, repeated or missed though clean.

## What is left

These are the misses of 16:4, 36:1.75 on the fitting half, by a count that is told which symbols are wrong, and takes the whole reading for known:

| | points |
|---|---|
| The wrong symbols hold more slots than there are equations, by 8 or more | 6.7 |
| By 0 to 7 | 2.0 |
| Fewer, but every copy's address is damaged | 1.2 |
| Fewer, with a whole address | 1.2 |

So a decoder that was told all that would reach about 93% with that layout, and ours had 89. Five times the candidates, from solves with three more unknowns, gained 0.2, and was not kept.

## The same code

The obvious version 3 only moves the slots. But the check bytes' CRC runs over the tag and the cargo, so its equations would move too. A blind search would then need each meter's version, twice the tables, and two searches wherever the address is damaged.

So version 3 keeps the equations of version 2 as they are, and solves for up to 83 parity bits at once. Stations, the blind search and the test of a frame's form know nothing of versions.
The meter pays: the C encoder grew from 3,167 to 3,536 bytes of flash, and from 1,224 to 2,188 of stack. Keeping version 2's parity bits in their places would have needed no new solver, but all 43 would then lie in the second half. We did not build that.

A session's row had no bit left, so two unused values of "last heard in" stand for version 3. The two flags of a proof that never came together do the same.

At first nothing tried the kept frames again when the upgrade became final, and the test hid that by sending one more frame. A leader now reviews them all. The hint is not stored, so a leader that has restarted since finds them only by its search from savings.

## Costs that remain

- A copy with no known sender is looked up in the index in both layouts.
- A stranger's frame has 10 ways to be read where it had 8, so the background searches of such frames take a quarter longer.
- The feeds and the log guess a standard frame from the frame that was sent, and guess by version 2. For version 3 they store it whole, which is up to 50 bytes more for a recovered reading.
