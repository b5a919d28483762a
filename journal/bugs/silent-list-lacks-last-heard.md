# The list of silent meters can lack the time and station of a meter that was heard

**Found** by a model, as a tester of release 0.6.

**What it takes.** Plain use. After its last reading the meter has joined again, or an import has raised its counter, or it has been given an interval.

**How it showed.** `last_reading_time` and `last_station` are empty in `meters export --silent`. After a change of interval, `stations list` also counts the meter for no station.

**Cause.** `export` in `internal/ops/report/meters.go` gives both only if the beat is exact. `Inherit`, `passedOrigin` and `Expect` in `internal/core/shard/stats/schedule.go` clear that flag, and the last forgets the station too.

**Fix.** From level 6 a session whose beat is about to be moved or cleared keeps a note of its last reading, until its next (`stats/lastheard.go`). One that is replaced passes that to its successor as a [hearing](delivering-meter-called-silent.md). A meter that has had no reading since it got its first interval has no time, since only its day is stored.

**Also considered.** A field in the beat would cost every meter 6 bytes.

**Cost.** The note takes 35 bytes and an index entry. A change of every meter's interval costs that for each until it is next heard. Each rejoin of a meter with an interval adds one hearing.

**Test.** `TestASilentMeterIsListedWithItsLastReading`, and the script `TestFinds/silent-list-lacks-last-heard`.
