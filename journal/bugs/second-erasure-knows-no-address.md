# A renewal took a kept frame past its meter's second erasure

**Found** by the simulation. At 81045a95, `TestFiveReplicas/overlapping` with seed 3 delivered an erased meter's kept frame once the meter was imported again. This file's name is our first guess at the cause.

**Cause,** traced by printing that frame's every step. The meter had been erased 40 days earlier, and went on sending. Its frame was kept, a second before it was erased again. A neighbour at its address waited for the operator, so the leader renewed all frames there.
The shard refuses to renew a frame that precedes the erasure of a meter with a row at its address, but this meter's rows had long gone. It then relies on [a flag](renewal-undoes-an-erasure.md), which it does not set at an address with an earlier erasure.
The flag would not have helped either. The cutoffs judge by the time of day, and this erasure was dated by a clock that was 199 hours slow. Release 0.7 has the same rules.

**Fix.** From level 7, a frame is not renewed if its address has a cutoff from after it came, by the shard's own clock. That needs no row and no time of day.
The leader already proves the waiting meter's own frames by their MICs in just that case, and those are renewed. A neighbour's frame whose counter is too far for that proof expires, as it did before if the erased meter had a row.

**Wrong guesses.**

- That a second erasure knows no address. It did leave a cutoff there, and the frame was dated rightly.
- That the frame's wait had overflowed. The simulated stations did wrap a wait of over 49.7 days, which real ones do not. With that mended, the seed failed just the same. `TestAnErasureCoversABacklogOfTwoMonths` now covers such a wait.

**Test.** `TestANeighboursWaitTakesNoFramePastAnErasureThatLeftNoRow` in `internal/shard`. Both of its cases fail without the rule.
