# Behind PgBouncer, no standby relieved a forwarder that had lost the database

**Who found it.** A model, testing the connectors on db888d70.

**How it showed.** The active forwarder's PgBouncer lost its link. Nothing was stored in 200 s, and `status` named no trouble.

**The cause.** `Reach` only logged in, and PgBouncer answers a login by itself.

**The fix.** `Reach` also asks whether the database takes writes, within the same 3 s. A single host that has become read-only is thus out of reach too.

**The test.** `TestADatabaseIsWithinReachOnlyIfItTakesWrites` in `internal/forward`.
