# A node did not notice at its start that one of a segment's two files was missing

**Found** by a model that tested the fixes to kept frames, as real processes. It came with 06acf4b3.

**How it showed.** Each node in turn restarted without the plain file of a segment of kept frames. None mended it, `status` was healthy, and 10,272 of 20,000 frames were lost.

**Cause.** A start took a segment for whole if either file reached its last block. Since 06acf4b3, an ended segment of kept frames has its full quarters plain and the rest packed. The other feeds had the same hole, more often the other way round: a plain file that follows packs has its whole length, with nothing where they are.

**Fix.** A start looks for the last block of each quarter, in a pack or in the plain file. It does so in each feed's newest 16 segments, and in every segment of kept frames that has packs. In an older segment of the other feeds, the loss of one of two files is still found by the scrub or a reader, as a bad block is.

**Cost.** A start makes a few hundred small reads for each feed.

**Test.** `feed.TestAStartNoticesEitherFileOfASegmentMissing`.
