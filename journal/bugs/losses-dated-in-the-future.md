# After a gateway's reboot, `report` can count lost readings on days that have yet to come

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** One ordinary fault. A gateway reboots in an outage with its clock behind, and its meters send more often than their `interval` demands. In the script they send hourly, and their interval is 24 hours.

**How it showed.** `report` has a row with losses and 0.00% collected for each of the next 22 days, and the days of the outage have almost none.

**Cause, mostly from reading.** `beat.inOrder` in `internal/core/shard/stats/schedule.go` moves a guessed time to the last reading plus one interval for each counter, with no bound at the present. Each further frame of the backlog moves it on again.

**What would be right.** No reading is taken to be due after the time at which the report that showed its loss came.

**Test.** `experiments/finds`: `TestFinds/losses-dated-in-the-future`, which is expected to fail.
