# A leader took a peer's former clock for its present one, and refused all its reports

**Found** by the simulation, in one of 765 runs from seed 6600000: `TestFiveReplicas/overlapping`, seed 6600055, after a rolling restart. The code is that of release 0.7.

**How it showed.** Every node was ready and raised no alert, but two shards refused some stations' reports for the rest of the run.

**Cause.** A node reads a peer's monotonic clock from its quickest message, and starts afresh with each connection. But it still heard the mesh's own messages from a connection that had been replaced. One from the peer's former process came late, and its clock was further on by that process's whole life.
The peer's reports then seemed 9 or 14 s old, and so too late to be stored. The error fades by a thousandth of the time, so after a life of days it would last until the connection broke.

**Fix.** Nothing is heard from a connection that has been replaced.

**Test.** `TestAFormerProcessesClockIsNotTakenForAPeers` in `internal/node/mesh`.
