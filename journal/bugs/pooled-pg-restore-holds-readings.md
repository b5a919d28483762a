# After a `pg_restore` through PgBouncer, readings waited until the pooler closed that connection

**Found** by a model, as a tester.

**How it showed.** `pg_restore` had ended, and the table had 20 of 40 readings. The fix for [forwarder-resumes-inside-pg-restore](forwarder-resumes-inside-pg-restore.md) caused it.

**Cause.** The forwarder waited while any session of the database was called `pg_restore`, and a pooler keeps that name on its idle connection.

**Fix.** A session that has been idle for 15 s no longer counts. PostgreSQL shows that only to members of the session's role or of `pg_read_all_stats`. Any other forwarder cannot know, so it still waits, and its log names the right.

**Cost.** A `pg_restore` that is itself frozen for 15 s between two statements passes for ended. A forwarder that knew the table still waits for its triggers.

**Test.** `forward.TestAConnectionThatARestoreHasLeftIdleHoldsNoReadings`, and `TestFinds/pooled-pg-restore-holds-readings`.
