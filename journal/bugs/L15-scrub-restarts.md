# The scrub never reached the newer files of a node that restarted (L15)

**Found** by a model that listed the known bugs of 94be405 from the journal and the code.

**How it showed.** It was not seen on real nodes. A pass takes days, so a block could rot on all three replicas unseen. The Go client then waited there without a word.

**Cause.** Each start began at the oldest segment, and a pass went back there at any file that had lately been written, such as a mended one.

**Fix.** Each process begins at a random shard and a random segment, and steps over recent files. A segment's chance of being read in a day no longer depends on restarts, though only a process that lives for a whole pass is sure to read it.
The client reports a shard that gives it nothing, through `Options.OnStall`.

**Test.** `TestScrubReachesTheLastSegmentOfANodeThatKeepsRestarting`.
