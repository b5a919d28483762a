# An accepted loss drops what a survivor stored after its gap

**Found** by a model that read the code while it tested the core on 001dc447. **This bug is open.**

**How it shows.** B fails, and C skips and commits with A. All lose power, and A's disk is gone. B has the log up to C's gap and C has the rest, but `accept-loss` goes on from B's alone.

**Cause.** One survivor's log is chosen, and a replica with a gap counts by where its machine stands.

**What was tried.** If it counts by the end of its log, C wins, and the staged case loses everything in the gap as well. To join the logs first takes an election, which is what `vouch` allows and `status` advises here.
`accept-loss` cannot do that by itself, since it is also for disks that were restored, and offsets would then not jump. A transfer of entries with no leader was not built.

**Test.** `TestAnAcceptedLossKeepsTheEntriesAfterAGap`, an expected failure.
