# A mend for heirs and emptied shards, taken out again

[A patch](erasure-takes-heirs-reports.patch) mends `erasure-withholds-heirs-reports` and `emptied-shard-lags-in-epoch`. It has the design, the tests and a check, but not the generated code or the frozen logs' new hashes.

It was taken out because it is not yet sound. A check found four bugs in it, which the patch mends. A second reading found two more ways in which a restore gives an erased meter's resent frames to its heir. In one, `noteStart` shortens a mark for an heir that was erased earlier. In the other, `markAddress` misses a key that is newer than the backup. Neither was run, and both may be older than the patch.

With its first parts, the whole-node simulation twice delivered a reading of an erased meter: single-fault seed 95000764 on 8dac8c1e, among 5,873 runs, and seed 23 on 04b43138. Neither was traced, so the cause may lie elsewhere.

Both known issues, and both of those ways, have since been mended by [dated erasures](../dated-erasures.md), which take nothing from the patch.
