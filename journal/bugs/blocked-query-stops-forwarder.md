# A blocked query stopped the PostgreSQL forwarder

**Who found it.** A tester, which was a model, found it on real processes of 67c6166e, while it tested the connectors.

**How it showed.** A query had read the table of readings, and waited for a lock on another table. A restarted forwarder then stored none of 7,000 readings in 70 s, though no partition had changed. Nothing was lost, and 94be405 passes.

**The cause.** [An earlier fix](job-misses-new-partition.md) waits for queries when the partitions change, and without limit for those that are blocked. Every new connection counted as such a change.

**The fix.** The forwarder waits only for queries whose `xmin` is no later than a partition's, and its log names their processes. A blocked query that is older than a partition still holds readings up, since it might otherwise miss rows.

**The test.** `TestAQueryThatKnowsEveryPartitionHoldsUpNoNewConnection`.
