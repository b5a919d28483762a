# A job loads rows again after a failover of PostgreSQL

**Found** by a tester, which was a model, while it tested the clients and forwarders on 001dc447.

**How it shows.** A job had loaded 200 rows by `inserted_at`, and a failover lost them. The forwarder stored them again, and the job loaded them again. The table was right.

**Why no fix exists.** Take two histories that differ only in whether the job ran just before the failover. Its query leaves no trace in the cluster, the forwarder or the standby, so the rows get the same `inserted_at` in both.
Only their first value suits both, and that is lost with the rows. A forwarder that has restarted, or a second one, never knew it. A later value repeats rows where an earlier one would lose them, so it is the safe choice.

**Test.** `TestAJobLoadsNoRowAgainAfterAFailover` is expected to fail.

**Fixed since.** The manual's job now [goes by offsets](../postgres-owners-and-jobs.md#jobs). The test has the same staging, runs that job, and passes. A job that still goes by `inserted_at` must be changed.
