# After another role's `pg_restore` through a pooler, readings wait until its connection closes

**Found** by a model, as a fixer, as the limit of [its fix](pooled-pg-restore-holds-readings.md). It is open.

**Cause.** PostgreSQL hides the state of another role's session, so the forwarder cannot see that it has long been idle. The log says so, and names both remedies.

**What was considered.** Any role may read `pg_locks`, where an idle session has no entry. But a restore over a slow link is between statements nearly all the time, so a few looks would take it for finished, and readings would pass the owner's triggers.

Looking every few milliseconds, and watching the catalogs for changes, would see each `COPY` and each new trigger. But a dump sets its sequences between the two, and each of those statements takes under a millisecond and changes no catalog. So it would still be a guess, and would trade a logged wait for readings that pass a trigger in silence.

**What was measured.** A model restored 1,500 sequences into PostgreSQL 15 through a proxy that added 10 ms each way, and looked every 50 ms for 30 s as a role with no rights. The session held a lock at 8 of 599 looks, and once showed none for 10.5 s. So a slightly slower link would make a working restore pass for 15 s of idleness.
The next transaction id never stood still for over 55 ms. Its standstill would be sound evidence, but it is the whole instance's, so it would help only where nothing else writes. That was not built.

**Test.** `forward.TestAConnectionThatAnotherRolesRestoreHasLeftIdleHoldsNoReadings`, which is expected to fail.
