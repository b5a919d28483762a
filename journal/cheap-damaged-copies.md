# Making damaged copies cheap

**The problem.** In a storm, damaged copies took a third of a report's CPU: 20 µs, against 0.4 for the eliminations that they need. The aim was 7.

## Results

Each run is 10 s of a storm of `full` water readings, from 300,000 meters at 10,000 a second. Three nodes and the player shared four cores of a busy Xeon, and `perf` sampled the nodes for 7 s.
The old and new programs ran in turn. The machine's speed moved by a half between runs, and a build ran beside the last pair.

| µs a report, before and after | seed 21 | seed 22 | seed 23 |
|---|---|---|---|
| Decoding with a prediction | 6.8, 3.2 | 10.2, 3.9 | 12.9, 5.8 |
| The leader's held copies and candidates | 4.1, 2.1 | 5.3, 2.1 | 7.0, 3.6 |
| The leader's glimpses, with their tags | 0, 1.0 | 0, 1.1 | 0, 2.1 |
| Grouping, senders and blind repair | 2.8, 1.9 | 4.1, 1.9 | 5.6, 3.4 |
| **Sum** | **13.7, 8.2** | **19.6, 9.1** | **25.4, 14.9** |
| Recovered, % | 99.12, 99.09 | 98.99, 98.93 | 99.09, 99.14 |
| Failed trials, thousands | 36, 23 | 37, 28 | 33, 27 |

So the cost is 0.47 to 0.60 of what it was, and **the aim of 0.35 is missed.** No run had 27M meters, or three times the storm.

`sim score` ran 26 storms of 20,000 readings, over all repairable profiles, 12 kinds of damage, leaks, alarms, FOpts, noise and random payloads. It recovered the same or more in 24, by up to 22 readings. It recovered 4 fewer of 6,109 with alarms, and 1 fewer of 7,930 with `weak-bursts`. On another seed, a nearly equal build recovered 1 and 2 more of those.
Failed trials fell by 3 to 46% in 20, and were the same in the two with random payloads. They rose in four that have few: `scattered` from 286 to 342, `neighbour-bins` from 208 to 233, `collision` from 1,814 to 2,142, and `pulses` from 423 to 581. That was not traced.

## What each change gave

The first four were profiled in one run, against a baseline of 21.7 µs, so their shares are read from the stacks.

| change | effect |
|---|---|
| A glimpse, in the leader | It mends 85% of lone `full` copies, 98% of pairs and 73% of lone `lean` ones, in under 3 µs, where Quick took 24. The pool's work fell from 3.9 to 2.1 µs a report, and the glimpses took 1.8 |
| An early Full search stops after a ninth of its work, unless the meter listens | With the glimpse and the vector elimination, decoding fell from 11.5 to 5.6 |
| Evidence in integers. Go's `max` of floats minds NaNs, and was most of it | From 1.7 to 0.4 |
| A table of 512 bytes for a leaf's bit chances | From 1.0 to 0.14, partly through fewer calls. All bits of a reading are predicted in about 4 µs |
| A held copy goes to the search only after the rest of its entry | One whose clean sibling is in its pulse is held and compared, and nothing is looked up for it. Not timed alone |
| A fifth as many eager searches with a known sender, cheaper prices and draws, vector weighing, syndromes and CRC | Together, from 12.8 to between 8 and 9, on a machine that had also become quieter |

Sparing that copy its hold too would need a new operation in the log, for an estimated 0.1 µs.

| kernel, ns, on shared cores | portable | AVX2 | AVX-512 |
|---|---|---|---|
| Weigh 200 doubts | 3,290 | 440 | 260 |
| Eliminate 75 columns of 59 equations | 10,300 | 3,900 | 2,200 |

Only the ratios mean much there. The kernels work within one copy. Batches of copies were not built, since eliminating is now 0.2 µs of a report.

## The roofline

These floors are estimates, at 3 GHz.

| stage | for each report | floor, µs | measured |
|---|---|---|---|
| Glimpse and tag | 0.17 calls, each of two overlapped misses, two AES keys, and 40 pivots of 20 cycles | 0.1 | 1.0 |
| Kinship and verdicts | 0.6 copies, each of 56 steps of 5 cycles and a miss | 0.1 | 2.1 |
| Grouping and senders | 0.1 copies, each of 20 overlapped misses | 0.03 | 1.9 |
| Decoding | About 0.5 solves, each of 55 pivots | 0.2 | 3.2 |

Nine tenths of the decoding is now spent after the prediction, mostly on the one lone copy in a hundred that is never found. Its profile is flat: drawing, posing, listing and pricing take about 0.45 each.

## What failed

- **A test for hopeless copies.** Each guess of 40,000 searches was logged with its trail's chance, and its unknowns less its equations. Finds are spread almost as widely as work is, so a cut that loses nothing saves a tenth. Two thirds of the work supposes surprises, which find next to nothing in ordinary readings, and most of the alarms.
- **Four spare equations for a glimpse, and not eight.** With `mixed` damage, failed trials rose from 9,000 to 13,000.
- **Other limits for a firm bit, and other reaches.** From 0.001 to 0.015, the share of lone copies mended moved by a point.
- **Hiding glimpsed copies from the search.** Its damage prior then saw only the worst damage, and `mixed` failed 9,000 trials in place of 4,900. I blamed wrong glimpses, and there were none. The leader now shows it a sample, and the figure is 4,100.
- **Not trying a brief search's candidates again in the whole one.** It changed no count by over 1%.

## Not done

The index of senders is as it was, in time and in memory. So is the blind search, which takes 8.5 µs a report on a calm node if a quarter of the receptions are noise of the fleet's own size.
