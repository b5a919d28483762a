# An election just after a range's first import lost held frames

**Found** by a model that tested kept frames on 94be405, as real processes.

**How it showed.** 200 meters of a new range sent a frame each and were imported a second later, and a node was killed. A third of the frames never gave a reading.

**Cause.** A new leader took every held frame of a known range for kept, and so neither kept nor tried it.

**Fix.** A leader counts as kept only what it has kept itself. When an earlier leader's held frame runs out of time, it is kept again, unless the room is so empty that every range's frames must have been kept. It is then tried once more instead.
Keeping all of them again was the first attempt. It lost nothing, but counted hundreds of duplicates at each election and split.

A node that was still loading its shards also knew too few of the fleet's prefixes. It now takes every range for the fleet's until all its replicas have been current. That was found by reading, and never showed.

**Test.** `TestAHeldFrameOutlastsAnElectionAfterItsRangesFirstImport`, and `TestEveryRangeIsTheFleetsUntilTheShardsHaveLoaded`.
