# The solver

Splicing recovers 5-7% of lost readings on a normal day, because nine in ten have one copy. The solver
must get the rest from the checks, in a mean of 100 µs, without leaning on one damage model. Figures are
points of recovery from `experiments/layouts`, on a normal day unless marked. Times were taken on a
heavily shared machine, and varied by up to a factor of two.

## One structure for every kind of burst

A *line* orders the frame's bits so that one kind of burst is a run: as they are, or de-interleaved for a
spreading factor. An *anchor* is a precomputed change of basis in which a burst that starts there is a
short number. One table look-up a nibble then tests every length at once. Choices between copies, and
prefix bits that the fleet does not share, are extra unknowns in the same coordinates.

The first version met all eight targets (`lean` 41 / 62 on `bytes`), at a mean of 670 µs. The rest of the
work was on time.

## Two bursts

| option | result |
|---|---|
| None | `strong` 71.4 on `bytes`, 84.0 on `symbols`; 25 µs |
| A catalogue of annihilators for every pair of windows | Rejected on paper: about 200,000 entries, 28 MB, and a second or two at every start |
| An anchor for the longer burst, elimination for the shorter, no limit | 82.5, 94.6; 957 µs |
| The same, coarse pairs in marked chunks first, under a limit | 81.3, 93.6; 352 µs |
| With precomputed columns, and rows of one word that reuse cleared bits as the record | about 81, 93.3; 50 to 90 µs (chosen) |

Other orders of the passes, a stride of 3, and shorter windows of 32 to 50 bits all came within 0.7 of
the choice. The gains had dried up.

For `lean`, the same search took 80% of the time and bought about a point on `symbols`. The only pairs
that 35 equations can tell from chance are two single symbols or bytes, so it got a search of its own:

| option | `symbols` | `collision` | mean µs on `bytes` |
|---|---|---|---|
| None | 60.0 | 23.4 | 69 |
| The general search, under a limit | 60.2 | 26.2 | 108-136 |
| Meet in the middle on all flips of one symbol (commit 9cba57b) | 61.1 | 30.8 | 295 |
| A one-byte hash for each pair, blind to that pair, all tested by a few long XORs | 61.2 | 33.8 | 74 |

Meeting in the middle looked like 10 µs on paper. It made 50,000 probes of filters that were never in the
cache, at 6 ns each.

## Scattered bits

An index of all pairs, with up to two guessed bits, finds four flips: `lean` 70, and `strong` 76. Deeper
guessing ran out of time. For `strong`, solving for the suspects that each chunk check leaves, and meeting
in the middle for two irregular chunks, gave 86.

## How many candidates

Before the time was tuned, `lean` on `bytes`:

| least odds | recovered | candidates for each lost reading | failed trials a transmission, storm |
|---|---|---|---|
| 2^-8 | 38.9 | 6 | 0.27 |
| 2^-10 | 41.3 | 21 | 0.83 |
| 2^-12 | 42.2 | 28 | 1.10 |

The list of 64 is full by then. A longer one would buy about a point for each doubling, paid in messages
and registry look-ups for every hopeless copy. We chose 2^-11, after making the priors on length broader.

Quick first kept only odds above 2^-2, and made 31 of `lean`'s 42 points. At 2^-7 it makes 37, for about
10% more trials, and fewer readings wait a second for Full.

## Noise

A lost tail covers the clear prefix bits, so it looks like noise unless a burst at the end explains it.
With `sim score` and 25% noise:

| least odds of that burst | noise dismissed | `bytes` | `lost-tail` | µs for a foreign frame |
|---|---|---|---|---|
| 2^-4 | 86% | 41.6 | 14.7 | 20 |
| 2^-8 | 83% | 41.9 | 18.2 | 21-25 |
| 2^-11, the same as Full (chosen) | 76% | 42.1 | 20.0 | 31 |

We began at 2^-4 and saw nothing wrong, because our own study did not apply the noise test. The gap
between it and `sim score` on lost tails showed it.

## One odd address

The cluster recovered 88% of what `sim score` did for `lean`. We first blamed stale hints, and were wrong.
The player registered one marker meter outside the fleet's prefix, and hints were the bits that *all*
meters share, so three equations vanished for everyone. A real fleet with one test device would have lost
five points in silence. Now Quick uses what all share, and Full what 95% share.

## Left undone

- Three isolated symbols in `strong`, by an anchor over one chunk and two guessed symbols. On paper it
  adds about 4 points on `collision`, and nothing on the fixed models.
- Signal quality only orders the copies. We have no data on how it predicts the length of a burst.
- The priors were written with the two fixed models in view, though broader than either. The model
  `pulses` played no part in any choice.

Later work on the list of candidates, which replaces the limits above, is in `counters-and-habits.md`.

## What the blind searches reach

| search | finds | `lean` | `strong` |
|---|---|---|---|
| Splice | unmarked chunks from different copies, fewest votes overruled first | yes | yes |
| Swaps | any choice among the copies, by run, byte or bit | about 30 choices | about 85 |
| Swaps and a burst | that, and one place where the copies overlap or agree on a wrong value | about 28 bits | about 78 bits |
| One burst | a run of bits, or of LoRa symbols; a lost tail | about 34 bits | about 88 bits |
| Two bursts | | two symbols or bytes | about 80 bits in all |
| Scattered bits | | 4 | 4, and often up to 10 |

Symbol searches undo LoRa's interleaver at the copy's spreading factor and coding rate 4/5, with and
without the offset of an explicit header.

Solutions are ranked by the chance that one tag trial on them succeeds. That depends on how likely their
damage is, and on what the registry says:

- **The counter.** A wrong solution has a random counter, so only those near the next counter of a meter
  at the address go on. That is worth four more equations, and up to eight in a fleet that seldom skips one.
- **The address.** If a copy shows an address with no meter, long shots must change the address.

A solution that is probably right is tried whatever the registry says. Marks and signal quality decide
which copy is tried first and which loses a tied vote. Nothing is assumed of a reading's content.

**Noise.** Three bits of the prefix are sent in the clear, at the frame's end. A copy that has them
wrong, with no burst there to explain it, is not searched alone, but may still join a group. That
dismisses 76% of foreign frames of `lean`'s length and 87% of `strong`'s, in under a microsecond each.

## What changes the results

These tables are for the blind search. They come from `go run ./experiments/layouts hints lengths splits --seed 5`, with 20,000 transmissions
with no clean copy behind each figure, so each is good to about ±0.7. Cells are points of recovery on
the `bytes` model, normal / storm, against the default.

### The fleet's addresses

Each prefix bit that the meters have in common is one more equation. Reweave works them out from the
registry. If the odd meters are under a twentieth of the fleet, they get only the Quick search, and
cost the others next to nothing. Keep a fleet under one 7-bit prefix if you can.

| top address bits in common | `lean` | `strong` |
|---|---|---|
| 5 | −2.5 / −1.8 | −0.9 / −0.6 |
| 3 | −5.1 / −3.7 | −2.0 / −1.4 |
| 0 | −8.5 / −6.5 | −3.1 / −2.2 |

Noise is dismissed only by those of the top three bits that *every* meter shares.

### Reading length

| bytes | `lean` | `strong` |
|---|---|---|
| 8 | +6.3 / +1.9 | +6.0 / +3.8 |
| 20 | +3.5 / +0.1 | +2.8 / +2.2 |
| 100 | −3.0 / −1.8 | −5.3 / −2.6 |
| 231 | −5.1 / −3.1 | −10.4 / −6.0 |

The solver has tables for each length in use, which it builds at the first damaged frame. For `lean` or `spread` and
for `strong` they take 5 and 13 MB at 40 bytes, 20 and 36 MB at 100, and 69 and 116 MB at 231.

### What the marks buy

Against the same frame with the chunk checks' bits given to the checksum:

| | `bytes` | `symbols` |
|---|---|---|
| `lean` | −1.1 / −0.8 | −0.3 / −0.2 |
| `strong` | +4.4 / +2.7 | +6.0 / +3.8 |

In `strong`, marks narrow the search for two bursts enough to fit its time limit. `lean` runs out of
equations before it runs out of time, so there they cost up to a point.

Without one, a lone `lean` copy with several bursts, or one of over 40 bits, is beyond its equations. In a storm on
  the `bytes` model that is 27 of the 35 points that are not recovered (`go run ./experiments/layouts misses`).
