# The forwarders of one table timed each other out

**Who found it.** A tester, which was a model, found it on real processes of 67c6166e, while it tested the connectors.

**How it showed.** Three forwarders shared a table, with a `statement_timeout` of 2 s. A partition was added during a long query. They had 27 timeouts in 70 s, and fell 124,000 readings behind. Nothing was lost.

**The cause.** Since [an earlier fix](job-misses-new-partition.md), a forwarder gives such a query 5 s, while it holds the lock on the cursors. Another one timed out on that lock and connected again. Its new connection knew no partitions, so it waited 5 s in turn.

**The fix.** A forwarder remembers the partitions across its connections, and so waits only once for each change.

**The test.** `TestAForwarderThatReconnectsDoesNotWaitForTheSameQueriesAgain`.
