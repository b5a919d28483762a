# A job that loads new rows missed those of a new partition

**Found** by a tester, which was a model, while it tested the clients and forwarders on 001dc447.

**How it showed.** With a year of partitions, a job that went by `inserted_at` never got over 200 of 11,000 rows. The table had them all.

**Cause.** `ATTACH PARTITION` does not wait for queries. One that is being planned has listed the partitions already, and under `READ COMMITTED` it takes its snapshot later. So it sees only a part of the next transactions.

**Fix.** Each transaction checks whether the partitions have changed, which also covers those that an owner or another forwarder attached. If so, it waits for the table's readers to end, or for 5 s in which none of them waits for a lock.
Waiting for their end alone, or locking the table, would let a dump hold up readings for hours. The manual's query now uses `REPEATABLE READ`, whose snapshot comes before the planning.

**Cost.** One small query in each transaction. A query that is older than a partition delays readings by 5 s, or for as long as it waits for a lock.

**What the first form broke.** Another tester, also a model, found on 67c6166e that a blocked query stopped a restarted forwarder though no partition was new. A new connection had waited for every reader. It now waits only for those whose `xmin` is no later than a partition's.

**Each day's partition is made ahead.** The forwarder cannot see a standby's queries, or tell a query that has been planning for 5 s from one that is running. A prepared query keeps its partitions until its transaction ends. Every midnight exposed such jobs, so the forwarder now attaches tomorrow's partition 10 to 15 minutes early.
It does so only if today's has its own form of name, since an owner may want other bounds.

**Tests.** `TestAJobThatIsBeingPlannedMissesNoRowOfANewPartition`, `TestAQueryThatKnowsEveryPartitionHoldsUpNoNewConnection` and `TestAPreparedQueryMissesNoRowAcrossMidnight`.

**Open, as `job-misses-new-partition`.** A partition is still filled at once if it is for a past day, or if no forwarder ran before midnight. The manual of 94be405 asked for no isolation level, so a job that follows it can then miss rows. `forward.TestAJobThatIsSlowToPlanMissesNoRowOfANewPartition` is the expected failure.

We tried waiting for every older transaction that has read the table to end. One idle session then stopped all storage, until `TestAForwarderThatReconnectsDoesNotWaitForTheSameQueriesAgain` gave up after a minute.
A session that will repeat its prepared query looks the same as one that never will, and 94be405 stores readings beside the latter. No wait on the primary would cover a standby's queries either.

**Fixed since.** The manual's job now [goes by offsets](../postgres-owners-and-jobs.md#jobs). The test has the same staging, runs that job, and passes. A job that still goes by `inserted_at` must be changed.
