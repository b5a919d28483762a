# An agent that is losing its reports says that its backlog is cleared

**Found** by a tester, which was a model, on ec14d8fc. Release 0.6 has it too.

**How it shows.** The spool's disk is read-only, and the uplink is down for 30 s. The agent lost 389 reports. Meanwhile it logged 181 times that it was spooling and that the backlog was cleared, and `/readyz` passed 91 of 100 times. With a sound disk it passed none.

**Promise.** docs/station.md, "The log": each kind of trouble is logged at most once a minute.

**Cause.** `outbox.expire` sets `stalled`, and `tidy` clears it at the next tick, since no report has reached the spool. Neither line has a limit.

**Fix.** An outbox stays stalled until some report has been answered.

**Test.** `TestReportsThatAreLostClearNoBacklog`, and the script of this name.
