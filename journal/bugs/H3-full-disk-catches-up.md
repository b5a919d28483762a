# A full disk that has to catch up fills to the last byte (H3)

**Found** by a model that listed the known bugs of 94be405. It had been seen only on disks below the supported size. **This bug is open.**

**How it showed.** It also happens on a supported disk of 20 MB, in simulation. A stalled consumer filled it, and a minute later another node was lost. The shard then committed nothing, not even the confirmations that would have freed the disk, in 4 of 4 runs. In one, the node stayed behind for good.

**Cause.** A follower that is needed takes its whole backlog, whatever its room. Its replay blocks on the feeds, so it never hears the order to skip, and a log with no room beside it can never be cut.

**What was tried.** In b5c85334 such a follower put off its replay. Once half of its reserve was gone, it declined entries that it could skip, and broke off snapshots. All of 12 simulated runs then served on two nodes.

A tester, which was a model, showed on real processes that this was worse. A replica stayed behind though its backlog would have fitted, so a lost node was never demoted, and `cluster replace` stopped every shard in a change that could not end.
Two narrower forms failed its scripts too: one let snapshots use the whole reserve, and one also declined entries only in the last megabyte. So the fix was undone. A sound one must know beforehand whether the backlog fits, and end a change of membership beside a gap.

**What did change.** A disk that cannot hold the meters' tables twice is simply too small, and its alert now says to enlarge it.

**Tests.** `TestAFullDiskStandsInForALostNode` is an expected failure. `TestAFullDiskCatchesUpIfItsBacklogFits` fails with the fix that was undone, and `TestADiskThatIsTooSmallForTheTablesSaysSo` checks the alert.
