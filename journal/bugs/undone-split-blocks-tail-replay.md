# One span of a shard that is gone stops `tail --replay`

**Who found it.** A tester, which was a model, showed it on real processes of db888d70.

**How it showed.** A second restore undid a split. Each replay then stopped at a span of a child, and over 1,100 readings were never printed.

**The cause.** The replay passed over only readings that had expired.

**The fix.** It also passes over the spans of shards that the cluster lacks, whose readings come again in their parents.

**The cost.** None is known.

**The test.** `TestOnlyTheDoubtsOfTheClustersOwnHistoriesAndShardsAreReplayed`.
