# A clock that stepped back hid rows from jobs that load new ones

**Found** by a tester, which was a model, while it tested the forwarders on 94be405. Its script was lost, so the bug was shown again from its name.

**How it showed.** The database's clock stepped back. Later rows had an earlier `inserted_at`, so the manual's query never returned them.

**Cause.** The column's default was the clock alone.

**Fix.** The cursor table gains a column with the latest `inserted_at`, and each transaction takes the clock or one microsecond more than that, whichever is later. The readings' own maximum would have needed a full scan or a large index. A forwarder also remembers its last value, since a failover may lose rows that a job has seen.
It costs one more round trip in each transaction. After a clock has been far ahead, `inserted_at` stays ahead until the clock has caught up.
Forwarders of 94be405 still use the default. Until the column has been added, the order holds only within one process.

**Test.** `TestInsertedAtRisesThoughTheDatabasesClockStepsBack`, which replaces the function that reads the clock.
