# `explain` left out a failed copy after a split

**How it showed.** `TestWhatOperatorsAskReachesBackPastSplits` failed on an overloaded machine. `explain EUI 5` said that nothing was heard between counters 4 and 6, though a damaged copy was.
It did so whenever that copy got its verdict between the test's two splits, which a pause there made certain.

**The cause.** Each shard of a session's lineage chose its verdicts by the times of its own nearest readings. The child had only counter 3, which was dated after the copy, so it ruled the copy out. One shard with all the records would have gone by counter 4.

**The fix.** If any shard has allowed less time than the whole lineage's neighbours do, all are asked again with those neighbours. To have each return all the meter's failed copies would have filled its 256 places with those of other counters.

**The cost.** A second search, only if a split session's readings are dated out of order.

**The test.** `commands.TestALateReadingInAChildHidesNoFailedCopy`. The test that found it had a race too. It dated counter 3 after the copy of 5, which then rightly counts as a possible copy of 2. It now gives counter 3 its true time.
