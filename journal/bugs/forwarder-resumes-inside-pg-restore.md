# The forwarder went on in the middle of `pg_restore`

**Who found it.** A model, testing the connectors on db888d70.

**How it showed.** The tables were restored while the forwarder waited. It stored 1,000 readings while the indexes were being built, and the owner's billing trigger, which came back last, never saw them.

**The cause.** The forwarder took the restore to be over once the cursors were there.

**The fix.** Each transaction notes which cursor table it has, and the names of the triggers, rules and policies of the readings. If the cursor table is new to the process, readings wait while `pg_restore` has a session in the database, and while one of those names is missing. The first serves a standby, and the second a restore by `psql`.
Waiting for invalid indexes was rejected: an owner may leave one for good, and the triggers come later still.

**The cost.** One more query of the catalog in each transaction, which was not timed. A forwarder that starts or takes over also waits for a `pg_restore` of other tables in its database. A dump from before a trigger needs that trigger or a restart. A standby that takes over during a restore by `psql` has neither sign.

**The test.** `TestReadingsWaitForTheEndOfADumpsRestore` in `internal/forward`.
