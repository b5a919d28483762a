# Decoding with a prediction

**Problem.** The blind solver had run out of equations at 47 / 64% for `lean`. A prototype showed that a predicted
reading lifts that to 90 / 93%, but at a mean of 250 µs and a p99 of 2.5 ms. It tried a fixed list of windows for hidden
bursts, and restarted for every guess at a surprise. The aim was a quarter of that time, with no leaning on one damage model.

Unless they say otherwise, figures are the percentage of lone copies recovered with the sender given: `water-log-1h`,
`bytes`, 5,000 to 24,000 copies, seed 1. "Work" is the decoder's own count, about 1 to 2 µs a unit. `pulses`, `fading`,
`mixed` and `raw-wyres` were first scored after the design was fixed.

## The design

A forward-backward pass for each kind of damage gives a posterior Markov chain. Burst layouts are *drawn* from it, with
low-discrepancy numbers, and each gets one in-place elimination. That needs no list of windows, so a new kind of damage is
three numbers and a grid. A draw inside the cells that an earlier elimination settled is skipped. After a flipped cell the
chain's state is certain, so the exact chance of a pattern is a sum of table entries over the gaps between flips.

Most damage is plain to see: the first elimination and 16 draws settle 86% for `lean` and 98% for `spread`.

| version | `lean` | work | unseen leak, `lean` / `spread` |
|---|---|---|---|
| Each view searched to its end, the prototype's predictor | 89.8 | 69 | 73.5 / 78.5 |
| The same, cut to a third of the work | 89.4 | 35 | 41.6 / 69.1 |
| Views take turns in rounds, and Full goes on from Quick | 89.5 | 64 | 68.6 / 75.4 |
| With package `history` (7 bits of surprise, not 16) | 91.1 | 59 | 72.4 / 77.1 |
| Faint views kept, more ways for a burst to meet a surprise | 91.5 | 61 | 78.9 / 83.5 |
| Final, with the predictor allowing for leaks, and work counted more fully | 91.2 | 58 | 80.4 / 85.5 |

Searching depth first starved the surprises as soon as work was limited. Rounds cost some leaks at first, and made the
limit safe to lower. "Unseen" means that the model had never learnt from a leak.

## What was tried

| idea | result | kept |
|---|---|---|
| Scattered bits by drawing, like bursts | `neighbour-bins` 86.4. Guesses at single bits are nearly always wrong | no |
| Scattered bits by every pair of spares, with other pivots each time | 96.7, for a third of the work | yes |
| Drawing second bursts at 4 and 16 times their rate | +0.5, and +0.15 more | yes |
| A carry as one unknown: a basis of changes for each byte (commit 59bd27d) | `lean` −0.1, `spread` 0.0, six-hourly +0.2, gas +0.6, for 150 lines | no |
| Cells of 2 bits, not 4 | six-hourly and gas +0.4, hourly nothing, work +8% | yes |
| Treating a bit on which two copies differ as even odds | groups +0.07 | yes |
| The blind Full search as well, on groups | +0.02. What is left is overlaps of 45 bits and more | no |
| Eight times the draws | +0.7, for four times the work | no |
| Up to 2⁸ solutions a guess, not 2⁶ | +0.2, for 16% more work and 30% more trials | no |
| Parts of odd stretches of up to 8, 12 or 18 bytes as surprises | leaks +3.4 from 8 to 12, and +1.5 more at 18 | 18 |

The last doublings buy little because a hidden burst of 45 bits or more has hundreds of equally likely solutions.

## Wrong guesses

- **That there are 43 equations.** Bursts of 36 bits were being missed. I blamed the test for covered draws, and made it
  exact, which lost 0.3 points. The cause was that three chunk checks and three prefix bits say nothing about the middle
  of the tag: there it is 37. Odds had been four bits too high. Counting properly did not raise recovery, since the thresholds
  had been tuned around the error, but `Likely` now means what it says.
- **That a byte's bits should always be scaled to the byte's chance.** For a value that the model rules out, that would spread the
  evidence too thin for a symbol to show. It is done only for allowed values, such as carries.
- **That Quick could forget what fell below its threshold.** Full skips what Quick has covered, so those were lost.

## Left

The time was measured only on a machine with all cores busy: 99 µs for `lean`, where the blind search took 88 and is on
record at 44. Readings with a surprise take three times as long. The chains' shapes are fixed, and only their weights are learnt.

On a less busy machine `lean` took 62 µs on a normal day and 44 in a storm (bc3c2d2), most of it for the tenth of copies that fail. Posing and
covering a guess without branches then saved about a tenth of the search, with the same candidates. Since `sim score` has run the real pool and leaders, it also
counts their time and cache misses. It gave 92 and 73 µs, at most 1.5 ms, beside other work, and 131 and 106 µs, at most 2.1 ms, beside much more.

## As built

1. **Who sent it.** The prediction of each meter at the address shown, or named by the sender index, is compared with
   the copies for the next 28 counters. A stranger passes about once in 80 times, which only wastes a search. With
   no plausible sender, the blind search runs alone.
2. **Where the damage is.** Each kind of damage is a Markov chain along the frame's bits or LoRa symbols, weighted by the
   habits. Most bursts are plain to see against the prediction and up to three other copies.
3. **What belongs there.** The address and counter are now known, which leaves 37 to 43 equations for `lean` and `spread`,
   and about 90 for `strong`. One elimination lets them settle the least certain bits (ordered-statistics decoding).
4. **Bursts that nothing shows,** as in the tag, are drawn from the chain and solved for in turn. Draws that an
   earlier elimination has covered are skipped.
5. **Surprises.** A leak or an alarm looks like a burst. So Full supposes that each stretch of unexpected bytes, or a part
   of one, was really sent.

Solutions are ranked by the chance of their reading times that of every copy's damage. The search stops at one that is
nearly sure. If Quick finds none, the blind Quick search runs too. The blind Full one runs only if the sender is in doubt,
or over a third of the frame is unpredictable, as it always is for `strong` at 40 bytes.
