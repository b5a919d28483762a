# After another role's `pg_restore` through a pooler, readings wait until its connection closes

**Found** by a model, as a fixer, as the limit of [its fix](pooled-pg-restore-holds-readings.md). It is open.

**Cause.** PostgreSQL hides the state of another role's session, so the forwarder cannot see that it has long been idle. The log says so, and names both remedies.

**What was considered.** Any role may read `pg_locks`, where an idle session has no entry. But a restore over a slow link is between statements nearly all the time, so a few looks would take it for finished, and readings would pass the owner's triggers.

Looking every few milliseconds, and watching the catalogs for changes, would see each `COPY` and each new trigger. But a dump sets its sequences between the two, and each of those statements takes under a millisecond and changes no catalog. So it would still be a guess, and would trade a logged wait for readings that pass a trigger in silence. This was reasoned, and not built.

**Test.** `forward.TestAConnectionThatAnotherRolesRestoreHasLeftIdleHoldsNoReadings`, which is expected to fail.
