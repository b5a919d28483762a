# `meters history --since` can list delivered readings as lost

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** One ordinary fault in a large fleet. A meter with no interval has a late reading, and that is the last one stored before the period. The script uses one shard and 460,000 other readings to stand for such a fleet.

**How it showed.** A gap of 7 lost readings, with no note, where all were delivered. Without `--since` the history is right, and so is `report`. The same command may be right when it is repeated.

**Cause, mostly from reading.** `SearchHistory` in `internal/server/admin/meterhistory.go` asks for `Earlier: 1`, which gives the last reading that was stored, and not the one with the highest counter. `NewHistory` in `internal/ops/report/history.go` takes all counters between the two for lost. It depends on how many older segments the search's eight readers have begun by then.

**What would be right.** A gap is listed only if its counters are unused, or the history says that it cannot tell.

**Test.** `experiments/finds`: `TestFinds/history-since-invents-losses`, which is expected to fail.
