# Fitting the decoders to demodulated damage

## The problem

The searches were built for bursts. A [real demodulator's damage](demodulated-damage.md) is mostly of two other kinds: many symbols in a long stretch, from another frame, and a few far apart, from noise.
The goals on `day` were 47% for unmodified meters, from 44, and 41% for random payloads, from 39, for no more CPU. **Both were missed:** over all of the masks, random payloads reach 40.2%, and unmodified meters have not moved.

Unless they say otherwise, the figures are from the real shards and search on the fitting half, with most clean lines dropped. Each pair met the same 6,000 to 12,000 lost readings. Times are the search's for each lost reading, on a busy machine, and are good to about a fifth.

## With a prediction

| change | gain on `day` | kept? |
|---|---|---|
| A sender is known by the best start or end of its reading | None for version 2 of the frame. With an early tag, the first trial found 1.9 | Yes |
| A copy whose end looks foreign is searched on a weak match at the next counter | 0.4 for version 3 | Yes |
| Learnt shares of long and of lone symbols, and a chain for each strength of interferer | None that we could measure in version 2 | Yes |
| A trail is dropped if it expects 14 more unknowns than equations | 0.15, and 15% less time | Yes |
| A long burst that spares some cells, with that chance in each cell's doubts | None for a strong interferer, and 0.25 less than many short bursts for a weak one | No |
| A chain of 22 single bits, for drift | Not measured by itself. Drift is 1% of `day` | Yes |
| Presuming the next counter of a meter at the address, with no likeness at all | None for water. For readings of 5 to 11 bytes it gave 0.5 to 1.4 on `bytes`, and doubled the trials at 5 bytes | No |

Version 2 is close to its bound, as the first study had said: on the quoting half it went from 78.5 to 78.8. The room was in [the frame](frame-version-3.md).

The likeness of a start is a likelihood ratio that stops at its best point, so chance passes *e* bits once in 2ᵉ tries at most, however many cuts are tried. On a wrong sender it ends within a few bytes.

**Damaged addresses** are 1.2 points of what could still be found. Scattered symbols hit both of a meter's fingerprints. A third fingerprint would take the place of the one for a missed reading, which we reckon is worth as much, so nothing was built.

## Short readings

These are real meters' layouts, with made-up consumption, on the quoting half and 4,000 lost readings each.

| reading | `day`: 0.7 | `full`, version 3 | `strong` | `bytes`: 0.7 | `full`, version 3 | `strong` |
|---|---|---|---|---|---|---|
| 5 bytes | 59.4 | 65.8 | 72.5 | 69.1 | 72.3 | 90.6 |
| 9 bytes | | 74.6 | 71.6 | 83.0 | 84.8 | 92.2 |
| 11 bytes | 70.2 | 75.2 | 69.3 | 85.5 | 86.8 | 92.7 |

In a frame of 20 bytes nearly every bit is a slot, so a burst of the usual length already takes most of the equations. We had meant to advise `strong` up to 11 bytes, but its tag comes last, where collisions lie. It is advised for under 8.

## Blind

| change | random payloads | time | kept? |
|---|---|---|---|
| The two new kinds, by themselves | 0.5 less, since bursts' share fell below the gate of the search for two runs | | Lone symbols now count as bursts there |
| Three lone symbols, with the counter supposed, and one-bit errors priced | 1.2 more on `day`, 1.1 in `storm` | About 4% more on `day`, and 18% in `storm`. A node that is not calm skips it | Yes |
| Sieving only the sets that touch every marked chunk, and refuting them with no branch | The same | With the next row left out, it took the extra in `storm` down from 45% | Yes |
| A group's copies searched as if each were alone | 0.2 more | More, in a storm | No |
| Twice the trials | The same | | No |
| Skipping the lines of kinds under 1 in 64 | The same | About 5% less, but a node that has learnt one kind then misses the others | No |

Of what is left, a point is damage of two to five symbols that hits the frame's last bits. Those copies look foreign, and searching them would mean searching eight times as much noise. Four lone symbols have more places and values than there are equations.

## Unmodified meters

Nothing here moved them: 42.8% before and 42.7% after, on the quoting half. These are the lost readings by the wrong bits in the MIC and the CRC, at 27 million meters:

| | share, % | recovered, points |
|---|---|---|
| None | 43 | 40.5 |
| 1 to 4 | 11 | 3.5 |
| 5 to 9 | 10 | 0.5 |
| More | 36 | 0 |

**The budget is the bound.** It pays for 1.3 × 10⁻⁵ failed trials for each lost reading. A few lost frames in a hundred have a body that looks whole and a MIC that a collision has garbled. One in 65,536 of those fits the CRC with any given pattern of damage, and then fails.
So accepting a pattern in the MIC costs several 10⁻⁷, and the whole budget buys a few dozen patterns, where one wrong symbol has thousands. A garbled MIC beside a right body cannot be told from a wrong body, so no larger set of near MICs helps.
Each fourfold budget gains about 2.4 points: 43.0, 45.4, 47.9 and 50.4% at prices of 4,000, 1,000, 256 and 64. The goal would need about four times the income. A fleet of 500,000 has far more, and recovers 51%.

We built chains for long and for lone symbols, and an account in which copies share a collision's values. `experiments/chances/symbol-kinds.patch` has them.

| | the solver alone, at a price of 1,024 | its failures at risks under 1%, expected and real | the product, at 1,800 | its time, µs |
|---|---|---|---|---|
| As it is | 46.8 | 6.1 and 21 | 44.7 | 363 |
| With long symbols | 47.7 | 5.6 and 23 | | |
| And shared collisions | | | 44.5 | 372 |
| And lone symbols | 47.9 | 5.7 and 12 | 45.0 | 506 |

The solver alone gains a point, and the product next to nothing, so none of it is in use. We suspect the lessons: a node learns only from copies that it has matched, and the worst collisions never are. That is not confirmed.
The second column shows a fault that remains. Copies that one interferer has given the same wrong values seem to confirm each other, so the chances are about three times too sure. The price then rises, and the cap does not depend on them.
