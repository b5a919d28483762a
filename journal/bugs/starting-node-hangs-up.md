# A starting node hung up on its peers

**Who found it.** CI, on 8a898b7b, in the tests of stored formats.

**How it showed.** `TestTheStoredSnapshotsAreInstalled` plays node 3, and dials node 1 as soon as it listens. About one run in thirty on busy cores ended with a broken pipe. A real peer dials again, so it lost only a moment.

**The cause.** A node accepted connections in one task, and told the mesh of its peers in another, the placer's first round. If the first was quicker, the mesh took the peer for a stranger. A pause of one second before that round made the test fail at once. The first guess, that the test's node had been silent for too long, was wrong: one run failed after 2 s, and the limit is 6 s.

**The fix.** `Node.Run` names the peers before it starts any task. The test of formats is unchanged, and passes with the pause too.

**The test.** `TestANodeHearsItsPeersFromItsFirstConnection` in `internal/server/node`.
