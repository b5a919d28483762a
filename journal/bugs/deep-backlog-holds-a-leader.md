# One meter's deep backlog took most of its leader's time

**Found** with `BenchmarkOneMetersBacklog`, which was written to look for the cause of [late verdicts on starved cores](../runs/sixth-release-check.md). It was not their only cause, since [they still occur](../runs/starved-cores.md) if the nodes get little enough.

**Cause.** A resolver keeps two counters for every 32 that a meter's frames have reached. For each frame it listed and sorted a guess from each of those, in every way of reading it, and counted that as a few trials.
So the work was quadratic in the frames that are looked at together, and the leader's limit on it did not hold. It also checked the sessions once for each of those frames at every tick.

**Fix.** The counters are kept in order, and only the two nearest to each guess are used, which give the same guesses in the same order. The unlikely ways are not listed before their turn, and listing counts as work. The sessions are checked once for each layout.

These are the ranges of three alternating runs on two cores of a shared machine, with 16,000 frames of one meter. With 1,000, a frame now takes 9 to 25 µs.

| the frames | µs a frame before | now | longest tick before, in ms | now |
|---|---|---|---|---|
| `lean`, from a station's spool | 712 to 737 | 71 to 93 | 94 to 116 | 14 to 20 |
| `lean`, kept for their keys | 124 to 163 | 46 to 54 | 37 to 51 | 10 to 14 |
| `plain`, kept for their keys | 50 to 56 | 7 to 9 | 189 to 210 | 13 to 16 |
| `plain`, from a spool | 11 to 15 | 11 to 16 | Under 1 | Under 1 |

**A wrong guess.** Counting each listed guess as a whole trial made the second row's backlog take 35 simulated seconds, and not 20. Eight now count as one.

**What remains.** A tagged frame still has a guess for each wrap that its part of the backlog spans, and fails six or seven trials at this depth. The second passes of 18 minutes have [other causes](failed-round-rests-for-minutes.md).

**Test.** `verify.TestTheNearestCountersStandForAll` compares the shortcut with the whole list.
