# Two cases in which a shard waits for a node to catch up

Both are open, and lose nothing. **Found** by the release checks, whose testers were models. A model showed T3 again on 94be405.

**T3: a node returns as another is lost, and may not skip.** Verdicts took up to 52 s on a link of 100 Mbit/s.

- At format level 2 no fix exists. A commit needs the returning node to store the entry. Any node may still go back to a release that reads no record with a gap, by way of 94be405, whose manual promises that. d50e014 does not start on a log with such a record.
  So the node must first have all earlier entries, which takes as long as the link needs. Ordering skips at level 2 was tried, and ends the staged wait. But a node that will go back looks the same as one that will not. A cluster of 94be405 at level 3 skips throughout its upgrade.
- The case of a split that is under way [is fixed](T3-unrecorded-split.md).

**T5: a node is lost with its gap open, as the one that it stood in for returns.** One verdict took 14.6 s. If the second skipped too, only the leader would be whole, and the loss of its disk would stop the group for good.
That was tried, by letting a skip end at the leader's last applied entry. The staged wait ended, and `TestSecondNodeSkipsNothingThatOneDiskHolds` then never recovered from one lost disk.
The [fetching of entries with no leader](accept-loss-drops-entries-after-gap.md) does not mend that: it lengthens a whole log, and here neither survivor has one. A sound fix needs a log in two pieces, which was not built.

**Test.** `TestANodeThatMayNotSkipStandsInAtOnce` and `TestANodeStandsInAtOnceForOneWithAGap` are expected failures.

The script for T3 no longer runs. It begins with a rolling upgrade from d50e014, whose nodes this release does not join. The expected failure stands in for it.
