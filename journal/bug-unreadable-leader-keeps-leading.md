# A leader that could not read its disk went on leading

**Found** by a model that tested the core on 001dc447.

**How it showed.** One node's disk failed every read of its feeds, and took writes. Kept frames of its shards were not delivered when their keys came, and a new node got no snapshots.

**Cause.** A failed read counts as damage. The node wrote the blocks again, called them mended, and failed at the next read. Only failing writes made a node unfit.

**Fix.** Mending reads a block back. If that fails, the node hands its shards over and raises an alert, until a mending works. A second tester showed that only EIO counted as damage, and now any error of a read does (`TestANodeWithACorruptFileSystemStopsLeading`).

**Test.** `TestANodeThatCannotReadItsFeedsStopsLeading`.

**What is left.** A file that cannot be opened is no damage. With half of its opens failing for want of descriptors, a node seems to have gone on leading, and a kept frame came 12.8 s after its keys (`TestSingleFaults`, seed 73070733 on 4a60c31f).
`TestANodeThatCannotOpenItsFeedsStopsLeading` shows it, and is expected to fail as `leader-cannot-open-files`. No fix has been tried. One must not make all nodes unfit when they share the limit.
