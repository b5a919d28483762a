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

The time for a lost reading did not change beyond chance on the normal day, and rose from 57 to 68 µs in the storm. In a fleet of 27M meters, about three quarters of the noise now travels to a gatherer, where two fifths did.

**What remains.** Such a frame has seven equations fewer, and no counter to go by, so fewer are found. That is part of [`L10-unsure-repair-before-keys`](bug-L10-damaged-before-keys.md).

A node that is overloaded still loses them, since the CPU for searching noise would be taken from the fleet's own repairs. `TestFramesOfANewRangeAreRepairedInAnOverload` is the expected failure.

**Tests.** `TestFramesOfARangeThatTheSearchDoesNotKnowAreRepaired` and `TestARebuiltFrameOfANewRangeIsKept`.
`TestMostNoiseIsNeverSearched` keeps its limit on Full searches. Its limit on strays now holds for a busy node, and a calm one may send each frame once.
