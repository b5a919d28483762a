# A handover could open counters that had readings

**Found** by a model, as a tester of the fixes for 0.7. No release had it.

**How it showed.** A meter was imported at 1,000, and a backlog brought its frames 299 to 0. An older list was then imported with `--handover`, and 200 of those readings came again through another gateway.
It took first readings whose two marks are ff, as those of one session in 65,536 are.

**Cause.** A row says by those two bytes that only a handover has closed its counters. That was believed unless the row showed a reading, and readings from below a session's horizon leave no other trace there.

**Fix.** A handover opens nothing in a session that has a horizon. One that began with a handover has none.

**Tests.** `TestMarksThatLookLikeAHandoversOpenNothing` in `internal/core/shard`, and the script.
