# An erased reading asked for a partition of 1970

**Found** by a tester, which was a model, while it tested the forwarders on 94be405.

**How it showed.** The log's `CREATE TABLE` was for 1970-01-01, and running it stored nothing.

**Cause.** An erased reading has no time, and was not passed over.

**Fix.** It is passed over.

**Test.** `TestAnErasedReadingNeedsNoPartition`.
