# Joins that `sync` has saved displace a later session that was imported meanwhile

**Found** by a tester, which was a model, with a mock of The Things Stack. Release 0.6 saves no joins.

**How it showed.** Ten meters joined twice while the cluster was down, sent readings in both sessions, and `sync` was stopped. When the cluster was back, the server's list was imported, and then `sync` was started.
`meters show` then called each dead session current, and the one in use superseded. A later round named all ten devices as faults, advised removing them, and exited with 1. No reading was lost. If `sync` started first, all was right, and so it was in one run whose dead sessions had no readings.

**Promise.** docs/sync.md says that the sessions are stored in their order, and that `superseded` means that the cluster has a later one.

**Cause.** `resumeJoins` in `internal/ops/metersync/unstored.go` puts answers of any age up to 48 hours, and the registry takes a session that it has not seen for the newest.
By reading, the log's own advice for joins that were saved under an earlier API key leads there too. The true session should become current again once it is heard on a later day, and until then its repeats of confirmed uplinks are not passed on.

**Script.** `experiments/finds/testdata/clients5/saved-joins-displace-a-session`.

**Fix.** A run remembers the sessions that it has taken from the file, and each later answer about the same device names them in `later_than`. The registry makes a live session current again if the current one is among those, by the steps that it already had for a stale list.
The devices are asked about at once, since the imported session may be later than any that was saved. The dead session is still current for that moment, and a node of release 0.6 ignores the field.
If `sync` is stopped again after it has deleted the file and before the server has answered, the order is forgotten.

**Tests.** `TestASessionTakesItsPlaceBackOnlyFromAnEarlierOne` and `TestEachAnswerNamesTheSavedSessionsBeforeIt`.
