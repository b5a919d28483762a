# An erased meter's kept frames stay on disk for longer once they are moved

**Found** by a model that tested the core on real processes, with their clocks moved on.

**How it showed.** Meters with kept frames were erased, and 66 hours later a large batch of late keys was imported. Five days after the erasure, the frames were still on every disk, where the manual promises four. They were encrypted, and were not served.

**Cause.** The import left the feed sparse, so the leader moved the frames that still waited to its end. They expired on time, but their segment stays until the younger frames in it, and before it, have gone too.

**What was tried.** The leader was made to move nothing after the erasure. In the staged case, two waiting frames then held the room of 102, which was over a quarter of the limit. From there on a new range's frames are dropped, so that would lose readings to delete ciphertext sooner.
Ending the segment after the moved frames cannot help, since a feed is trimmed only from its start. Blanking them in place, as is done for readings, could, and was not tried.

**Test.** `shard.TestAnErasedMetersFrameLeavesTheDiskInFourDaysThoughItWasMoved` is expected to fail. It has no files, and looks at how far the feed may be trimmed.

**The end.** Each replica now blanks, once an hour, the frames up to the last moved one that could be trimmed or are past their time. That needs no level, since a blanked record keeps its form.

- It does not look at the list of erasures. An erasure is forgotten once the feed's floor passes its frames, which can be just before the blanking.
- It spares a young frame that waits no more. Blanking all of those, as a review proposed, would rewrite the whole feed after each import.
- It waits while a backup is read, whose image may be from before a move. It spares a sealed shard, whose children may yet link to its files.

The expected failure had no files, and demanded that the segment could go. It now checks which frames may be blanked, and `hosted.TestAMovedFrameLeavesTheDiskInFourDaysAndItsNeighbourIsDelivered` searches the files.
