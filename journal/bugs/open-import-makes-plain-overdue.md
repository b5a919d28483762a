# An open first import made every plain meter overdue

**The bug.** For its first 32 readings, a plain meter's lone frame was believed however far its counter had jumped. The risk cap held, but every stranger's frame at such an address drew on the bucket that meters need when they really are overdue. Meters from `sync` had this at level 4.

**The cause.** A meter is overdue if it was heard at most one time in four, and the window's 128 open counters from before the import counted as unheard.

**The fix.** Only the counters from the session's horizon on count.

**The test.** `TestAPlainMeterIsNotSeldomHeardForItsCountersBeforeItsImport`.
