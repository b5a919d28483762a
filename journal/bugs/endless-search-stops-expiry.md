# A far search that always got new frames stopped all expiry

**Found** while tracing [seed 87000446](../runs/more-seeds-of-release-0.6.md), in which searches held their places among the due addresses for seconds as frames joined them. That seed fails for another reason. Release 0.5 holds those places in the same way.

**How it showed.** On the shard's rig, a station sent a stranger's frames to a meter's address faster than they could be searched. Some other meter was then imported, and 74 hours passed.
After 2,400 frames, 2,402 addresses were due and no frame had expired. For as long as such traffic lasts under one leader, that list grows, and the shard's kept frames give back no room.

**Cause.** A station's search at an address had one position among the due addresses, which was that of its first frame. New frames took the places of those that were done, so the search never ended, and no later address left the list.
Keys that are [owed a try](kept-frame-expires-while-due.md) hold up expiry until their address leaves it. The limit of 16 tries was meant for just this traffic, but a try is counted only as the address leaves.

**Options.** A search could take only 16 frames in its life. The 17th would then be left to a round, whose searches are unpaid, even where there is room for it. That was not built.

**Fix.** Each frame has its own position, and one that joins a search makes the address due again. A search holds only the position of its oldest frame.

A put at the address begins its searches again, and they keep their positions. That stays so. Puts come to an end, and if each counted as a try, 16 quick ones would let a frame expire that has had no whole search.

**Cost.** The log gets at most one more small step for each frame that joins a search.

**Test.** `shard.TestASearchThatAlwaysGetsNewFramesDoesNotStopAllExpiry`.
