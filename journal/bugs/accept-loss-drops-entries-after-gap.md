# An accepted loss dropped what a survivor had stored after its gap

**Found** by a model that read the code while it tested the core on 001dc447.

**How it showed.** B fails, and C skips and commits with A. All lose power, and A's disk is gone. B has the log up to C's gap and C has the rest, but `accept-loss` went on from B's alone.

**Cause.** One survivor's log is chosen, and a replica with a gap counts by where its machine stands. Only a leader could join two logs, and these survivors cannot elect one.

**A wrong guess.** If a replica counts by the end of its log, C wins, and everything in the gap is lost as well.

**Fix.** The chosen survivor first fetches the other's entries, with two new messages, and has them on disk before it begins its lineage. It overwrites its own only with committed ones, since an election may still come first.
If the other falls silent for 10 s, nothing is forced, and the command must be given again. A replica is asked only if its greeting says that it can answer, so no level is needed. Both survivors must run this release.

**Cost.** Such a group restarts later, by at least a tick for each 256 KB after the gap.

**Tests.** `TestAnAcceptedLossKeepsTheEntriesAfterAGap` and the two after it, `TestRandomFetches`, and `TestAnAcceptedLossJoinsTheSurvivorsLogs` on whole nodes.
