# A run's audit called an earlier run's late readings wrong

**Found** when `TestHistoryOutlastsFaults` failed in CI, with readings that were dated in the run before. It passed when a model ran it once more, so that failure itself was not traced.

**The cause, as staged.** A second pass can deliver after its run has ended, and the next run's auditor was never told of those frames. Each run also brought on a pass itself, by storing its roster as it began.

**The fix.** A run stores its roster before its earlier readings. If the cluster has any unrecoverable report, it then waits until no pass is owed, and only then opens the feeds. The audit is unchanged.
To wait at a run's end would have had those readings judged, but would add them to the recovered share, and lengthen every run. So no run judges them.

**What remains.** Shares must still store the roster at their start. That pass reaches an earlier run's reports only if the shards give under about 200 verdicts a second.

**The test** is `faults.TestARunIsNotGivenTheSecondPassOfEarlierReports`. Without the fix its two runs called 46 and 47 readings wrong.
