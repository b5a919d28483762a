# Verdicts that an outage made late were counted as in time

**Who found it.** A tester, which was a model, found it while it tested `status`, the alerts and `explain` on 94be405.

**How it showed.** All nodes were down for 20 s. Verdicts came after 24 s, and `reweave_resolve_seconds` recorded 4 s.

**The cause.** The wait was taken from the shard's clock, which stands still while no node runs.

**The fix.** A leader whose last entry is older than its process adds the standstill to the waits of the copies that were held then. It takes that from the newest time of hearing among them. The shard's clock is unchanged, and so is every format. The `roster` file's time was rejected, since it lags by up to 10 s.

**The test.** `TestTheTimeForWhichAllNodesWereDownCountsAsAWait` in the simulation, which also checks that a quick restart counts none as late.

**What is left.** If every copy that a shard held at such a restart came in a backlog, the backlog's age counts too. So does a difference between the nodes' times of day. Either can raise the alert after a restart that was in time.
Only the time of day measures a time in which nothing ran, so a clock that was set forward by a minute and a minute's outage leave the nodes the same. No fix exists for that.
The time of the log's file would not be misled by a backlog, but any start or vote renews it, so a second restart would hide a real outage. A false alert is the safer mistake.
`TestAClockThatIsSetDuringAQuickRestartMakesNoVerdictLate` is expected to fail, as `deadline-alert-after-restart`.

**How it ended.** The two measures now have a metric and an alert each. `ReweaveDeadlineMissed` goes by the shard's clock alone, and `ReweaveStoodStill` says that it goes by the time of day.
The expected failure is an ordinary test. The test of a true outage reads the new histogram, with the same limits.
The tester's script read only the first histogram, so a copy of it reads both.
