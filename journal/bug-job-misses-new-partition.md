# A job that loads new rows missed those of a new partition

**Found** by a tester, which was a model, while it tested the clients and forwarders on 001dc447.

**How it showed.** With a year of partitions, a job that went by `inserted_at` never got over 200 of 11,000 rows. The table had them all.

**Cause.** `ATTACH PARTITION` does not wait for queries. One that is being planned has listed the partitions already, and under `READ COMMITTED` it takes its snapshot later. So it sees only a part of the next transactions.

**Fix.** Each transaction checks whether the partitions have changed, which also covers those that an owner or another forwarder attached. If so, it waits for the table's readers to end, or for 5 s in which none of them waits for a lock.
Waiting for their end alone, or locking the table, would let a dump hold up readings for hours. The manual's query now uses `REPEATABLE READ`, whose snapshot comes before the planning.

**Cost.** One small query in each transaction. A query that is older than a partition delays readings by 5 s, or for as long as it waits for a lock.

**What the first form broke.** Another tester, also a model, found on 67c6166e that a blocked query stopped a restarted forwarder though no partition was new. A new connection had waited for every reader. It now waits only for those whose `xmin` is no later than a partition's.

**What is left.** The forwarder cannot see a standby's queries, or tell a query that has been planning for 5 s from one that is running. Those need the manual's isolation level, which is safe without any wait.

**Tests.** `TestAJobThatIsBeingPlannedMissesNoRowOfANewPartition` and `TestAQueryThatKnowsEveryPartitionHoldsUpNoNewConnection`.

**Open, as `job-misses-new-partition`.** The manual of 94be405 asked for no isolation level, so a job that follows it can still miss rows. `forward.TestAJobThatIsSlowToPlanMissesNoRowOfANewPartition` is the expected failure.
