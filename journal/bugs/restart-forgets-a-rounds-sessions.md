# A `sync` that is restarted in an outage loses the sessions that a round had found

**Found** by a tester, which was a model, with a mock of The Things Stack. A checker's run first lost readings in what seems to be this way. Release 0.6 was not run, and saves no answers at all.

**How it showed.** Two nodes were down. Ten meters joined while the stream of events was broken, and the round that followed asked about them. They sent readings and joined again, and `sync` was restarted with SIGTERM.
The 30 readings of the middle sessions never came. Without the restart they all did.

**Promise.** Y9, and docs/sync.md, whose one exception is a meter that joins again before `sync` has asked about it.

**Cause.** `isJoin` in `internal/ops/metersync/unstored.go` saves only the answers that an event has caused. A round's answers wait in the same backlog, in memory alone.
A round stands still in an outage, so that concerns about one second's worth of devices, which is 1,000 by default.

**Script.** `experiments/finds/testdata/clients5/restart-forgets-a-rounds-sessions`.

**Fix.** Every answer that has a session is saved. A round's are marked as such, so that the next run still compares them for namesakes.

**Test.** `TestARestartKeepsTheSessionsThatARoundHasFound`.
