# A check of the mend for heirs and emptied shards

This is an independent check of 52665132, 7a19e05e and 76ecd2bd ([the mend](../bugs/erasure-takes-heirs-reports.md)). Reading the diff found four bugs. Each was shown on the shard's rig, and passed with its trigger left out. None was shown on separate processes, and no rolling upgrade was run. The tests are in `core/shard/claimsrepeated_test.go`.

| find | cause | outcome |
|---|---|---|
| After a backup, keys pass on, and the heir and then the former meter are erased. A restore delivers the heir's erased frames once it is imported. | The former meter's mark was cut back to the handover, but had the later clock, so it shut the heir's out. | Mended. Such a mark precedes all the repeated erasures. |
| A stale survivor of an accepted loss has missed an erasure. A second pass gives its old reports to the meter, if that is registered again before the erasure is repeated. | The jump gave those reports the epoch just before the era's. | Mended. A shard that skips epochs first ends its own. |
| A restore withholds the heir's clean readings, if the former meter had a second key at the address. | The erasure's record has a handover for each address, and needs one for each key. | `restore-misses-a-handover` |
| An erasure, a handover, a split and a repeat withhold the heir's damaged reports. | The call's first step moves the address up in the sealed shard, which is told of the handover only in the second. | `repeated-erasure-after-split` |

**Frozen logs.** Logs 356 to 361 reach level 5 at entries 1, 1, 1, 1, 24 and 5, and their hashes first differ at lines 411, 26, 23, 173, 106 and 49. So no step below level 5 changed. Which bytes changed was not traced. The two mends change no hash.

**Changed tests.** They are as strict as before. The older property test lost one excuse and narrowed another. The new one erases only former holders, gives each one key and restores nothing, and both tests' losses leave an empty shard and never a stale one. That is why they missed these.
`TestAnErasureSparesTheHeirsBacklog` now gives its handover a time of day. One of level 4 has none, so by the code it is still dated by the shard's clock, which misses an outage.

**The case that withholds less** needs the row to have gone, three days after a removal. `docs/meters.md` already says that a removal forgets the addresses by then.
