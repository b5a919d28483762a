# After a gateway's reboot, `report` can count lost readings on days that have yet to come

**Found** by a model, as a tester of release 0.6.

**What it takes.** One ordinary fault. A gateway reboots in an outage with its clock behind, and its meters send more often than their `interval` demands. In the script they send hourly, and their interval is 24 hours.

**How it showed.** `report` has a row with losses and 0.00% collected for each of the next 22 days, and the days of the outage have almost none.

**Cause.** `beat.inOrder` in `internal/core/shard/stats/schedule.go` moves a guessed time to the last reading plus one interval for each counter, with no bound at the present. Each further frame of the backlog moves it on again.

**Fix.** A shard had no time of day. From level 6 its leader writes one into the log, at most once a second, ahead of reports whose time is a guess (`leader/present.go`). No report is dated after that. The losses of such a backlog count for a day between the last sure reading and the backlog's arrival, since nothing says which.

**Also considered.** The latest day in the accounts is no bound: after a long outage of a shard's only gateway it lies days back, and the next true time would show a false silence.

**Cost.** The command `tell_time` and section 43 of a shard's head are new. The leader reads one flag of each report. That was not timed.

**Test.** `TestAGuessedBacklogOfAMeterThatSendsOftenIsNotDatedInTheFuture`, and the script `TestFinds/losses-dated-in-the-future`.
