# An earlier release's losses last until the upgrade is final (L12)

**Found** by a model that listed the known bugs of 94be405 from the journal and the code.

**How it shows.** A cluster whose nodes all run the new release keeps every bug whose fix changes a shard's rules, until `cluster finalize`. For example, a frame that is rebuilt before its keys come is lost.

**Why no fix exists.** Until then any node may go back to the earlier release, which must get the same bytes from the same log. Fixes that change only what a leader chooses to write work at once.

**Test.** `TestARebuiltFrameIsKeptBeforeTheUpgradeIsFinal` is expected to fail.

**The end.** Both staged losses needed a level below 4, which a cluster now [leaves by itself](../leaving-old-levels.md), and at which it acknowledges no report. `TestNoReportIsAcknowledgedBelowTheLastReleasesLevel` takes the place of the replicas' expected failure,
and the test above passes at level 4. That the newest level's fixes wait for `finalize` is the price of a way back, and is in the manual.
