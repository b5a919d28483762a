# `restore --table ""` asked no table

**Found** by a model that tested the operator's tools on 03077ee7, as real processes.

**How it showed.** A script passed an unset variable. The restore succeeded, and the table later got 300 readings twice.

**Cause.** An empty value is parsed as an empty list, and the guard looked only at `--postgres`.

**Fix.** An empty `--postgres`, `--table` or `--kafka` is refused, unless `--accept-repeats` is given. A table that is named twice is asked once. The first fix [missed a second, empty table](second-table-empty.md).

**Test.** `TestARestoreRefusesAnEmptyWitness`.
