# A quick restart of the agent dated readings too early

**Who found it.** A model, testing the agent's latest fixes. 8a898b7b has it too.

**How it showed.** An agent was killed and restarted at once, with frames unacknowledged. Their readings were dated 9.4 s before they were on the air.

**The cause.** Every report of an earlier run was made at least 10 s old, so that a wrong clock could not pass it off as live. Within one boot its age is known.

**The fix.** Within one boot the spool believes any age that is not negative.

**The test.** `TestAQuickRestartKeepsAReportsTime` in `internal/station/spool`.
`TestUnacknowledgedReportsOutliveTheAgent` required the wrong time, and now requires the right one where the boot is known.
