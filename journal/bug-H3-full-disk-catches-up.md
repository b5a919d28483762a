# A full disk that had to catch up filled to the last byte (H3)

**Found** by a model that listed the known bugs of 94be405. It had been seen only on disks below the supported size.

**How it showed.** It also happens on a supported disk of 20 MB, in simulation. A stalled consumer filled it, and a minute later another node was lost. The shard then committed nothing, not even the confirmations that would have freed the disk, in 4 of 4 runs. In one, the node stayed behind for good.

**Cause.** A follower that was needed took its whole backlog, whatever its room. Its replay blocked on the feeds, so it never heard the order to skip, and a log with no room beside it can never be cut.

**Fix.** A full follower that is needed and far behind puts off its replay, and once half of its reserve is gone it declines entries that it could skip. With a gap, it breaks off a snapshot at the same point, and takes no other for 2 s. Of 12 runs, all then served on two nodes.

Declining the entries alone was my first try. The snapshots that followed took the last byte again ten times a second. With those mended, three runs of four still blocked in the replay.

A disk that cannot hold the meters' tables twice is simply too small. Its alert promised that the node would go on by itself, and now says to enlarge it.

**Tests.** `TestAFullDiskStandsInForALostNode` and `TestADiskThatIsTooSmallForTheTablesSaysSo`.

**What is left.** A replica that [may not skip](bug-waits-for-a-catching-up.md) still fills its disk (`TestAFullDiskThatMayNotSkipStandsIn`, an expected failure). On an unsupported disk of 8 MB, one message is half of the reserve, and 4 of 16 runs still waited.
