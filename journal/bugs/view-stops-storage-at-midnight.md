# With a view in the table's place, no partition was made

**Who found it.** A model, testing the forwarders' targets.

**How it showed.** Storage stopped at the first reading of a new day, and the log gave no statement to run.

**The cause.** `addPartitions` asked for the view's partition key, found none, and did nothing.

**The fix.** Each transaction finds the partitioned table behind the view. Making partitions, making them ahead, finishing a detach and waiting for earlier queries all use that one. If the view reads several, the forwarder cannot tell which is meant, and the manual leaves them to the owner.

**The test.** `TestPartitionsAreMadeBehindAView` in `internal/forward`.
