# After a `pg_restore` through PgBouncer, readings wait until the pooler closes that connection

**Found** by a model, as a tester of the fix for [forwarder-resumes-inside-pg-restore](forwarder-resumes-inside-pg-restore.md), which caused it. It is open.

**How it showed.** `pg_restore` had ended, and the table had 20 of 40 readings. The forwarder's log named the session to end.

**Cause.** The forwarder waits while any session of the database is called `pg_restore`, and a pooler keeps that name on its idle connection.

**Why the fix stays.** Nothing is lost here, whereas without it the owner's triggers missed readings.

**Test.** `experiments/finds`: `TestFinds/pooled-pg-restore-holds-readings`, which is expected to fail.
