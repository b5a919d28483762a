# One run of `tail --cursors` with `--station` skipped the other stations' readings for good

**Found** by a model, as a tester of the clients, from an earlier tester's lead.

**How it showed.** That run exited with 0, and the job's later runs never printed 300 of 800 readings. With `--replay` it would also have taken them off the list of doubts.

**Cause.** The cursors file remembered `--meter`, and not `--station`.

**Fix.** It remembers both, and refuses a run with others. A file of an earlier release takes the stations of its next run. `--relayed` is not remembered, since what it adds are no readings.

**Test.** `ops/tail`: `TestACursorsFileServesOnlyTheStationsThatItBeganWith`.
