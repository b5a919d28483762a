# Replacing a lost node beside a full disk stopped every shard

**Who found it.** A tester, which was a model, found it on real processes of f0d17bd7, while it tested replication.

**How it showed.** One node's disk was nearly full, another node was lost, and `cluster replace` was run. The change of membership never ended, and none of 2,000 reports was acknowledged, though two nodes were sound. If a stalled consumer had filled the disk, it could confirm nothing when it returned, so the disk stayed full. 94be405 passes the first case, and was not tried on the second.

**The cause.** [A fix of full disks](H3-full-disk-catches-up.md) had a nearly full follower skip its backlog, and keep that gap for as long as its disk was full. A joint change ends only when two of the old voters are whole. One was lost, and one had the gap. Meanwhile every commit needed the full node, which filled to its last byte.

**The fix.** That fix was undone in 0576cea5, which opened H3 again. Two narrower forms of it had failed the tester's scripts too.

**The test.** `TestAFullDiskCatchesUpIfItsBacklogFits`, in the simulation, requires the full node to catch up. Only the tester's scripts go on to replace the lost one.
