# `tail --no-follow` exits with 0 when a signal cuts it short

**Found** by a tester, which was a model, from an earlier tester's lead. Release 0.6 has it too.

**How it showed.** `tail --no-follow >FILE` got SIGTERM after its first lines. It printed between 10,229 and 17,370 of 40,000 readings, said nothing, and exited with 0. The file has only whole lines, so a script takes it for the whole export.

**Promise.** docs/scripts.md: the exit status 0 means that it did all that was asked. docs/api.md: `--no-follow` prints all the readings that the cluster has.

**Cause.** `Run` in `internal/ops/tail/tail.go` takes the end of its context for no error, even without `Follow`. By reading, a past `--until` does the same.

**Script.** `experiments/finds/testdata/clients4/interrupted-tail-claims-success`.

**Fix.** A run that has an end of its own (`--no-follow`, a past `--until`, or `--replay`) exits with 1 if a signal comes first, also while it waits for the cursors file. It still saves its place.

**Elsewhere.** Each place in `cmd` and `internal/ops` that looks at the end of its context was listed, and those of commands with an end of their own were read: `sync --once`, `pilot`, a forwarder's `--replay`, `meters erase`, and the waits for splits and moves. All of them fail when they are interrupted.

**Tests.** `TestASecondRunWaitsForTheCursorsFile`, `TestTailStopsAtItsLastLineThoughItsPipesReaderHasPaused`, and the script. The second had demanded success of such a run, and now demands the failure.
