# A gateway's clock misdated spooled readings

**Found by** a model, in the design of the spool: see [station-spool](station-spool.md). It was a documented limit of 94be405.

**How it showed.** A reading that waited across a restart of the agent got a wrong time, if the gateway's clock had jumped.

**Cause.** Only the wall clock spans a reboot, and the agent read it once, at its start. A gateway with no battery often sets its clock after that.

**Fix.** In part. When the wall clock jumps, the agent takes its backlog back and dates it again. A clock that is wrong by years fails TLS, so nothing has been sent by then.

**Tests.** `TestAClockThatIsSetAfterTheStartDatesTheBacklog` in `internal/station`. No real clock was stepped.

**What stays open.** If the clock was wrong when a report was spooled, nothing on the gateway says how long the power was off, so no fix exists across a reboot. The boot clock could serve a restart within one boot, but needs a new spool format, and was not tried.
A clock that is still wrong when the report is sent misdates it too. `TestReportsOfARunWhoseClockWasWrongAreDatedRight` is the expected failure.
