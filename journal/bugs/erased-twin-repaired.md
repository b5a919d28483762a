# An erased twin's held copies are repaired for the other

**Who found it.** A tester, which was a model, showed it on real processes of 3da840a6, while it tested the fixes of the registry and of erasure.

**How it showed.** A twin was erased while its damaged copies were held, and a node was killed. 18 of 40 erased payloads were served.

**The cause.** By reading: the new leader repairs them for the surviving twin, and only `deliverKept` checks for an erased twin.

**The fix.** Rebuilt frames and held intact copies go by [the same rule as kept frames](erasing-old-eui-loses-frames.md), dated by the oldest of their copies that the shard holds. That also covers a meter that is erased and at once registered again.
If the shard holds none of them, since all their addresses were damaged, the frame counts as 7 s old, at which age a search is shed. 15 s was tried first, and spoiled the repairs of meters that had been registered again.

**The cost.** For 7 s after an erasure, such a frame of that meter or its twin is not repaired, even if it is new. If the shard that holds its copies has no leader for longer than that, the frame counts as new data, like [one that a station sends late](U10-aged-reading-called-erased.md).

**The test.** `TestCopiesFromBeforeAnErasureAreRepairedForNobody`, `TestAnIntactCopyFromBeforeAnErasureIsNotDeliveredByANewLeader` and `TestErasingAFormerEUISparesTheMetersRepairs`.
