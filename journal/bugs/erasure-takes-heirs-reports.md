# A mend for heirs and emptied shards, taken out again

[A patch](erasure-takes-heirs-reports.patch) mends `erasure-withholds-heirs-reports` and `emptied-shard-lags-in-epoch`. It has the design, the tests and a check, but not the generated code or the frozen logs' new hashes.

It was taken out because it is not yet sound. A check found four bugs in it, which the patch mends. A second reading found two more ways in which a restore gives an erased meter's resent frames to its heir. In one, `noteStart` shortens a mark for an heir that was erased earlier. In the other, `markAddress` misses a key that is newer than the backup. Neither was run, and both may be older than the patch.

With its first parts, the whole-node simulation twice delivered a reading of an erased meter: single-fault seed 95000764 on 8dac8c1e, among 5,873 runs, and seed 23 on 04b43138. Both have since been run again on those commits and traced. Neither was the patch's doing.

- In the first, the shard was at level 4, and the run had a paused node. A search joined a copy from 19 s earlier, before the erasure, with one of the meter's next frame. It rebuilt the old frame, which was kept as new. From level 5 the entry dates it.
  At level 4 it cannot, and to drop every such frame would lose other meters' readings. That is `paused-search-outlasts-early-erasure`, and `shard.TestALaterCopyDoesNotDateAFrameThatIsKeptFromOneBeforeAnErasure` has all three levels.
- In the second, a report that had been stored before the erasure was stored again after it, dated by a clock that was 13 minutes fast. The audit took its first verdict to mean that no copy was on its way. That is [`fast-clock-spares-erased-reports`](fast-clock-spares-erased-reports.md).

Both known issues, and both of those ways, have since been mended by [dated erasures](../dated-erasures.md), which take nothing from the patch.
