# A gateway's clock misdated spooled readings

**Found by** a model, in the design of the spool: see [station-spool](station-spool.md). It was a documented limit of 94be405.

**How it showed.** A reading that waited across a restart of the agent got a wrong time, if the gateway's clock had jumped.

**Cause.** Only the wall clock spans a reboot, and the agent read it once, at its start. A gateway with no battery often sets its clock after that.

**Fix.** In part. When the wall clock jumps, the agent takes its backlog back and dates it again. A clock that is wrong by years fails TLS, so nothing has been sent by then.

The spool also has a small file with the boot's id, the time at which the boot began, and how far the clock has jumped since each segment was written. A restart within one boot is then exact, and so is a reboot if the clock was set at any time before it.
The segments keep their format, and 94be405 ignores the file. It costs one small write at each start and each jump.

**Tests.** `TestAClockThatIsSetAfterTheStartDatesTheBacklog` and `TestAJumpOfTheClockWithinOneBootMisdatesNoReport` in `internal/station`. No real clock was stepped.

**What stays open.** A clock that is wrong until a reboot, or still wrong after one when the report is sent. No fix exists. Take a gateway whose clock was a day behind and whose power was off for an hour,
and one whose clock was right and whose power was off for 25 hours. They start with the same disk and the same clock, but their reports differ in age by a day. `TestReportsOfARunWhoseClockWasWrongAreDatedRight` is the expected failure.

By a tester's reading, a jump can also misdate reports if the disk fails to read or write that file, or if 94be405 has used the spool in between and reused a segment's number. None of these was run or mended.
