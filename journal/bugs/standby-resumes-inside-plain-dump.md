# A PostgreSQL standby that took over while `psql` restored a dump stored readings before the triggers were back

**Found** by a model, from reading the fix for [forwarder-resumes-inside-pg-restore](forwarder-resumes-inside-pg-restore.md).

**Cause.** Only a forwarder that had stored readings knew which triggers, rules and policies the table should have, and `psql` does not show itself as a restore.

**Fix.** A standby looks at the tables every 10 s, by the same rule as the active forwarder.

**Cost.** Each standby makes a connection every 10 s. It does not know of a trigger that is newer than its last look.

**Test.** `forward.TestAStandbyAwaitsTheTriggersOfAPlainDump`.
