# Making tomorrow's partition held up today's readings

**Who found it.** A tester, which was a model, found it in `forward postgres` of 2aa58fba. It came with [an earlier fix](job-misses-new-partition.md).

**How it showed.** With an `ANALYZE` of the table open at 23:45 UTC, the forwarder stored nothing for 30 s, and logged only "conn closed".

**The cause.** Attaching a partition waited for the lock of the `ANALYZE`, until the commit's deadline closed the connection.

**The fix.** An early attempt gives up on a lock after 50 ms, and comes again in 5 minutes. If all fail, the day's first reading makes the partition. The one wait for queries that are older than a new partition stays.

**The test.** `forward.TestAnOpenAnalyzePutsOffTomorrowsPartitionAndNoReading`.
