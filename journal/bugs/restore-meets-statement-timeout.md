# A role's timeouts kept `restore` from reading its table

**Found** by a tester, which was a model, on d41f45e4, with real nodes and PostgreSQL 15.

**How it showed.** The forwarder's role had a `statement_timeout` of 100 ms, under which it stored 297,000 readings of one shard after a backup. `restore --postgres` with the same URL then failed in three tries of three, and succeeded in all three without the setting.
It failed too under row-level security, if the role had `row_security = off`. Nothing was lost, and the error quoted the database.

**Cause.** Only the transactions that write had been made to work with [an owner's settings](../postgres-owners-and-jobs.md). Four readers ran outside them: `restore`, `explain`, an idle forwarder's check of its cursors, and a forwarder that reads its own table after a restore.
The last would have tried again for ever, and stored nothing more. `idle_session_timeout` also ended a restore's connection between two shards.

**Fix.** All four read in a transaction that turns row security on, and the timeouts off. To read in pages would have needed a size for each timeout, and would not have mended the pauses. Settings of the session would reach a pooler's other clients.

**Cost.** A restore holds its shared locks until it ends, so a `DROP` of a partition waits for it.

**Test.** `TestATableIsReadBackUnderItsOwnersSettings` fails for three settings without the fix. Its fourth is the timeout that the new transaction could meet. `transaction_timeout` was checked once with `psql`, on PostgreSQL 17.
