# The list of silent meters can lack the time and station of a meter that was heard

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Plain use. After its last reading the meter has joined again, or an import has raised its counter, or it has been given an interval.

**How it showed.** `last_reading_time` and `last_station` are empty in `meters export --silent`. After a change of interval, `stations list` also counts the meter for no station.

**Cause, mostly from reading.** `export` in `internal/ops/report/meters.go` gives both only if the beat is exact. `Inherit`, `passedOrigin` and `Expect` in `internal/core/shard/stats/schedule.go` clear that flag, and the last forgets the station too.

**What would be right.** The list gives the meter's last reading and its station.

**Test.** `experiments/finds`: `TestFinds/silent-list-lacks-last-heard`, which is expected to fail.
