# A clock that is ahead lets late reports past an erasure

**Found** by a model, in the manual's own caveats, and as the cause of [a simulated leak](erasure-takes-heirs-reports.md). It is open.

**How it shows.** One node's clock is 13 minutes ahead. A report that was heard a minute before an erasure comes after it, and is delivered once the meter is registered again.

**Cause.** A leader erases a late report only if every clock agrees that it came first. The fast one says that the erasure is 13 minutes older.

**Why it stays.** The nodes see the same if that clock is right, and the others were set back during an outage. Going by the middle clock would then erase a returned meter's backlog, which widens `all-clocks-set-back` from all nodes to two.

**Test.** The expected failure in `TestALateReportIsErasedThoughOneClockIsFarAhead` in `internal/core/shard`.
