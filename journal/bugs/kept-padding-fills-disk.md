# A trickle of kept frames took 24 MB in every shard

**Found** by a model that tested the core on 8a898b7b, as real processes. 94be405 has it too.

**How it showed.** With 24 shards on disks of 600 MB, 3,000 unknown frames in three days took 576 MB, against a limit of 75. The disks filled, and reports were refused.

**Cause.** Each half day a feed's segment is filled up to 4 MB with empty blocks, so that it can be deleted. The other feeds pack those away. That of kept frames is read at random, so it had no packing.

**Fix.** Its quarters that end in an empty block are now stored as packs, with their records as they are. Full quarters stay plain. A split's child links both kinds of file.
94be405 could not read such a pack, so they are written only at level 4. The tester's script now has 3 MB.

**Cost.** A frame in such a quarter takes the unpacking of 1 MB to read. A segment that is fetched again after damage may take its whole 4 MB until it expires, and so does each one before the upgrade is final, which is part of L12.

**Tests.** `hosted.TestAnEndedSegmentOfKeptFramesTakesLittleRoomOnceTheUpgradeIsFinal`, `feed.TestAnUnpaddedFeedOutlastsASplitAndARestart` and `feed.FuzzUnpadded`.
