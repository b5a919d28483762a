# A leader whose reads hung, or failed with another error than EIO, went on leading

**Who found it.** A tester, which was a model, found it on real processes of f0d17bd7, while it tested replication.

**How it showed.** One node's reads of its feeds went wrong, while its writes worked. When keys came for 160,000 kept frames, 132,775 were delivered if the reads gave `EUCLEAN`, and 106,872 if they hung. The rest came once the node was killed.

**The cause.** [An earlier fix](unreadable-leader-keeps-leading.md) took only EIO and an early end of a file for damage, and nothing timed a read.

**The fix.** Any error of a read counts as damage, and a node with [a read that is 10 s old](hung-leader-sends-no-snapshot.md) hands its shards over.

**The test.** `TestANodeWithACorruptFileSystemStopsLeading` and `TestANodeWhoseReadsHangStopsLeading`, in the simulation.
