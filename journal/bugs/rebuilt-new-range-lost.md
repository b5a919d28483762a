# Damaged frames of a new address range were lost

**Found** by a model that tested kept frames on 03410128, as real processes.

**How it showed.** 200 meters of a new range each sent a frame that two stations heard damaged, 8 s before their import. None was delivered, or counted as dropped.

**Cause.** Repair took the fleet's prefixes as known bits, and told noise by them, so it could not find a frame of another range. Nor would a shard have kept one.

**Fix.** A group that is still unexplained after 300 ms gets one more Quick search, with no prefix assumed, even if it looks like noise. Its likely candidates outside the fleet's prefixes go to their shards, which keep them within the quarter of the room that other ranges have.
A copy that looks like noise also goes to its gatherer now, or it would never meet a sibling whose address is damaged. Both happen only while the node is calm, since overload skips likely noise. The keeping needs level 4.

**Cost.** These are from `reweave sim score` on 100,000 readings with `--noise 0.1`, twice each on shared cores. For the last column, the search was given a wrong prefix.

| log | recovered, before and after | µs for a noise frame, before | and after | recovered as a new range |
|---|---|---|---|---|
| `full`, normal | 2,277 | 34 to 36 | 43 to 52 | 1,196 |
| `full`, storm | 23,014 | 77 to 80 | 114 to 127 | 16,560 |

The time for a lost reading did not change beyond chance on the normal day, and rose from 57 to 68 µs in the storm. At first all likely noise travelled to a gatherer, and `TestMostNoiseIsNeverSearched` was loosened for that.
Now a copy stays if over half of its chunks fail their checks, and the test has its old limit of 300 strays. These are its strays, and the frames rebuilt of 3,000 `lean` ones of a new range, each heard twice with up to 10 damaged bytes:

| likely noise travels with | strays | one burst in each copy | two bursts |
|---|---|---|---|
| Any failed checks | 387 | 2,583 | 2,263 |
| At most two (chosen) | 296 | 2,583 | 2,260 |
| At most two, side by side | 245 | 2,583 | 2,203 |
| At most one | 194 | 2,573 | 2,145 |

**What remains.** Such a frame has seven equations fewer, and no counter to go by, so fewer are found. That is part of [`L10-unsure-repair-before-keys`](L10-damaged-before-keys.md).

A node that is overloaded still loses them. `TestFramesOfANewRangeAreRepairedInAnOverload` is the expected failure.

**What was tried for overload.** Leaders passed on all likely noise at every level, it travelled, and it got its search. These are from `sim run` with a storm of `full` frames, 200,000 meters and `--noise 0.25`, for 15 s. Three nodes shared three cores with the player, whose own lateness is most of each wait.

| readings a second | measure | as it is | with the attempt |
|---|---|---|---|
| 16,000, four runs each | CPU for a report | 36 to 40 µs | 43 to 47 µs |
| | Wait for a receipt, 99th percentile | 0.5 to 2.3 s | 1.9 to 4.7 s |
| | The fleet's lost readings that were recovered | 70% | 70% |
| 30,000, two runs each | The same | 45 and 51% | 32 and 52% |

So strangers' frames would take a sixth more CPU from a cluster that has none left, and the fleet's own reports would wait in the spools for it. The search would still be the last in line, and be shed in a deeper overload. It was taken out again.

**Why no fix is whole.** Take a damaged frame whose range gets its first meter tomorrow, and the same bytes from another network. Until tomorrow the two histories are the same.
A node with no CPU for it can only refuse it, store it or drop it. To refuse fills the spools with strangers' frames in the second history, and to drop loses a reading in the first. To store it [takes more room than there is](L10-damaged-before-keys.md).

**Tests.** `TestFramesOfARangeThatTheSearchDoesNotKnowAreRepaired` and `TestARebuiltFrameOfANewRangeIsKept`.

**The overload is fixed** at level 5 by [the second pass](../second-pass.md). The old test demanded the search during the overload. `simulation.TestFramesOfANewRangeAreRepairedAfterAnOverload` replaces it, and demands the readings once the keys have come.
