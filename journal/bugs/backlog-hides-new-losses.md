# `status` was healthy while half of the new readings were lost, for ten minutes after a backlog

**Found** by a model, as tester. 1,500 readings were lost for good just after a backlog of 2,000, and `status` was healthy at all 15 looks.

**Cause.** A shard's trend took the growth of the net count of lost readings over its window. The backlog took back losses from before the window, and those cancelled as many new ones.

**Fix.** The trend counts from the lowest value that the net count has had within the window. That never exceeds the losses that are new and still stand, so it gives no false alarm. The readings that took back older losses are left out of the delivered ones, where they would dilute the share.

**Also considered.** To know exactly, each loss that is taken back would need the time at which it was counted. A shard has notes of only its last 2,048 gaps, which are about 80 s of a large fleet's, and an outage leaves far more.

**What remains.** `backlog-cancels-earlier-losses`: losses that had ended by the time the backlog did still vanish from the trend. Those that go on show again at once, and `report` has them all.

**Test.** `TestABacklogMakesUpForNoNewLoss`, and the script of this name.

**A second look** changed nothing. The totals cannot tell the test's case from one in which the backlog brings the 500 new losses and leaves 500 old ones, and there the trend is right. Taking back the oldest first would raise a false alarm after each short outage, since a fleet always has old losses that stand. A fix needs a new replicated total of the losses that are taken back by their notes, and would still miss those beyond the notes.

**The fix that ended it** needed no replicated total, since a trend is each replica's own. `trend.Setbacks` has the gaps of the window in memory, by session and counter, so a late reading takes back only its own loss. The lowest-value rule is gone.
An outage leaves a gap for every meter, which would be 500,000 in a shard. So beyond 2,048 it keeps a sample, in which a gap's chance follows its length, and multiplies the window's exact count by the share of the sample that stands. Subtracting an estimate of what came back would leave an error as large as a storm's losses after a backlog that brought everything. The share is exact at both ends, and within 15% in the test with a fifth standing.
A byte in each session's row for the minute of its last gap was considered. It costs 27 MB a replica of the fleet, and is wrong for a session with an old gap and a new one.

**Tests.** `TestABacklogMakesUpForNoNewLoss`, `TestMoreGapsThanAreRememberedAreStillTakenBack` and `TestABacklogTakesBackItsOwnLossesInTheTrend`.
