# A gateway's clock misdated spooled readings

**Found by** a model, in the design of the spool: see [station-spool](../station-spool.md). It was a documented limit of 94be405.

**How it showed.** A reading that waited across a restart of the agent got a wrong time, if the gateway's clock had jumped.

**Cause.** Only the wall clock spans a reboot, and the agent read it once, at its start. A gateway with no battery often sets its clock after that.

**Fix.** In part. When the wall clock jumps, the agent takes its backlog back and dates it again. A clock that is wrong by years fails TLS, so nothing has been sent by then.

The spool also has a small file with the boot's id, the time at which the boot began, and how far the clock has jumped since each segment was written. A restart within one boot is then exact, and so is a reboot if the clock was set at any time before it.
The segments keep their format, and 94be405 ignores the file. It costs one small write at each start and each jump.

**Tests.** `TestAClockThatIsSetAfterTheStartDatesTheBacklog` and `TestAJumpOfTheClockWithinOneBootMisdatesNoReport` in `internal/station`. No real clock was stepped.

**What stays open.** A clock that is wrong until a reboot, or still wrong after one when the report is sent. No fix exists. Take a gateway whose clock was a day behind and whose power was off for an hour,
and one whose clock was right and whose power was off for 25 hours. They start with the same disk and the same clock, but their reports differ in age by a day. `TestReportsOfARunWhoseClockWasWrongAreDatedRight` is the expected failure.

A jump also misdates reports if it comes while the agent is rolled back to 94be405, and the agent is upgraded again in the same boot. The jump is then added to the segments that 94be405 wrote after it.
No rule can date those in every case, since 94be405 does not note when the clock jumped. Say that it ran from 9:00 to 13:00, and that its clock was set forward by an hour at some time between.
A report stamped 10:30 was heard then if the jump came at 10:00, and at 11:30 if it came at 12:00. The disk and the clock are the same in both. A jump longer than the whole run could be placed, and no code does that. `TestAJumpThatOnlyTheLastReleaseSawShiftsNoLaterSegment` is the expected failure.

**Three faults of the fix.** A tester, which was a model, found them by reading. The tests in `internal/station/spool/clock_test.go` showed each before it was mended.

- After a failed read, the file was replaced and its shifts were lost. Now it stays, and is tried again every 15 seconds. Earlier runs' reports wait until it is read or removed, and the log says so. New reports do not wait.
- After a failed save, the next run added the jump to segments that were written after it. The file now speaks for a range of numbers, and a run that cannot save a jump goes on past that range. It also repeats the save.
- A shift passed to a segment of 94be405 that had reused the number. The file now has a report's id for each shift. Runs begin at random ids, so about one such segment in 65,000 was still mistaken. They now begin in a range that 94be405 does not use, which `TestARunsIDsAreSmallAndFarFromThoseOfTheLastRelease` holds. That leaves only a shift of one of 94be405's own segments, which needs the jump around a rollback that is described above. It costs a read of 4 kB from each shifted segment, at a start or a jump.

If no save succeeds before the next reboot, that jump is lost, as if the clock had been wrong until then.
