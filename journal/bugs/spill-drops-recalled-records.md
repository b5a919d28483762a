# A command could miss the cold records that it needed

**Cause.** A leader's search of the cold archive left out the records that were already in memory, even those that had only been recalled. A spill with no changes drops those and adds no batch, so the command that followed it did not count as stale.
A put then closed its session's unused counters. By the same path a thaw would do nothing, and a removal would leave keys. It takes a spill within the milliseconds of a search, which a large import makes likely, since it recalls many records.

It was found by reading, and shown in the shard's rig, but not on real nodes.

**Fix.** A search reads recalled records again. Making every spill a batch would also do, but each would then fail the commands in flight and add a file to merge.

**Test.** `shard.TestACommandFindsTheRecordsThatWereRecalledBeforeItAndHaveLeftTheMemorySince`.
