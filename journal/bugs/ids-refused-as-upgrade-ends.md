# A call was refused just as the upgrade became final

**Found** by the overlapping seeds 86001803 and 86001841, on d41f45e4.

**How it showed.** `EraseMeters` failed with `UNIMPLEMENTED`: "a shard has no such command". Clients do not repeat a call after that code. `FindMeters` failed in the same way.

**Cause.** The node that took the call had heard that the upgrade was final, so it asked the shards about external ids. One shard's leader had not heard yet.

**Fix.** Such a shard answers `UNAVAILABLE`, as it does to an erasure or a split before their level. No state depends on that answer.

**Test.** `TestNoCallIsRefusedByAShardThatHasYetToHearOfTheUpgrade`, in which 4 of 10 seeds failed before.
