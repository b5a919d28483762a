# A leader that could not read its disk went on leading

**Found** by a model that tested the core on 001dc447.

**How it showed.** One node's disk failed every read of its feeds, and took writes. Kept frames of its shards were not delivered when their keys came, and a new node got no snapshots.

**Cause.** A failed read counts as damage. The node wrote the blocks again, called them mended, and failed at the next read. Only failing writes made a node unfit.

**Fix.** Mending reads a block back. If that fails, the node hands its shards over and raises an alert, until a mending works. A second tester showed that only EIO counted as damage, and now any error of a read does (`TestANodeWithACorruptFileSystemStopsLeading`).

**Test.** `TestANodeThatCannotReadItsFeedsStopsLeading`.

A file that cannot be opened is no damage, and has [an entry of its own](leader-cannot-open-files.md).
