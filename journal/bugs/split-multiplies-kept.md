# After a split, kept frames can take more than their limit

**Found** by a model that tested kept frames, as real processes. 8a898b7b has it too.

**How it showed.** With a limit of 50 MB, 33 MB of frames took 80 MB on a node that was rebuilt after one split, and about 90 MB on every node after three. Nothing was lost or refused.

**Cause.** Each child inherits the whole feed, and is charged for half. That holds while the files are links and both children pass them together. A snapshot gives each child its own copy, and a linked segment stays until every descendant has passed it.

**Why it is open.** Charging each child for the whole feed is a small change, but a child has half the room, so it would drop new frames, which is worse than the bug.

**What was tried.** Each child's leader found the last of its siblings' frames in its index, and moved all its own frames that lay before it. These are single runs of the case above, on real processes.

| splits | time until a node is rebuilt | on that node | on the others |
|---|---|---|---|
| 1 | 10 s | 79 MB | 51 MB |
| 1 | 90 s | 48 MB | 48 MB |
| 3 | 90 s | 64 MB | 71 MB |

So the limit was still passed until the moves were done, and after three splits for longer. The moves are paced as retries are, at 7,500 frames a second for the cluster, so a full room of 64 GiB would take a day. They also write every frame again while the linked files remain.
The change was therefore left out. A whole fix needs snapshots that leave out a sibling's frames, but all replicas of a feed must have the same blocks, so that they can mend one another.

**Test.** `kept.TestASplitsChildrenAreChargedForWhatARebuiltNodeStores` is expected to fail.

**The disk is now protected.** A split requires free room on each node for a separate copy of every kept feed that the node will have, those of earlier splits' children included, since links hide what they would take. The copies are still made, so `--kept-bytes` does not bound them, and the manual says so.
The expected failure demanded that children be charged for the copies, which would drop frames. `space.TestShardsAreSplitOnlyWhileARebuiltNodeHasRoomForTheirKeptFrames` replaces it.
