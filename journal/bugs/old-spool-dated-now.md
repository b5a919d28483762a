# A report that was spooled for over 49.7 days was dated at the agent's start

**Who found it.** A model, testing the clients and connectors on 8a898b7b.

**How it showed.** An agent was stopped with reports in its spool, and started 50 days later in the same boot. The readings were dated 10 s before that start.

**The cause.** `waited_ms` has 32 bits, and the spool took any greater age for a wrong clock, even within one boot, where the age is exact.

**The fix.** A batch has a second field for the rest of the wait, up to a year more, and the spool believes any age within one boot. A node of 94be405 ignores the field, and dates such a report 49.7 days back. Across a reboot the limit stays, as a case of `spooled-by-a-wrong-clock`: a gateway that lay on a shelf for two months and one whose clock began at a two-month-old build date leave the same files, and the second is the commoner.

**The test.** `TestAReportKeepsItsTimeForMonthsWithinOneBoot` in `internal/station/spool`, `TestABatchTellsAWaitOfMonths` in `client`, and `TestAReportIsDatedByItsWholeWait` in `internal/server/intake`.
