# An import beside splits counted new meters as known

**Who found it.** `TestAnImportAndItsSilentMetersOutlastSplits` failed once on 0c07cd5e, on a busy machine, and a model looked for the cause.

**How it showed.** Of 100,000 new meters, one whole call of 20,000 was counted as known. Sixteen more runs passed.

**The cause.** Only an aborted call said what it had done. One that failed as `UNAVAILABLE` said nothing, and was repeated at another node. That was found by reading. The failed run's log was not kept, so its answer may instead have been [lost altogether](U13-untrue-status.md).

**The fix.** Such an error has the same details, and the Go client counts them.

**The test.** `client.TestWhatAnUnavailableNodeDidIsCounted`.

The test on real processes [no longer requires the exact count](../runs/changed-tests.md), and one in the simulation does.
