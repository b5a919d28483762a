# A meter's history disagreed with the report

**Who found it.** A tester, which was a model, found it in a browser on real processes of 94be405, while it tested the dashboard against a fleet whose true figures were known.

**How it showed.** An hourly meter's three-day gap was all on its last day. With Until set, a gap at the end vanished. A stopped meter had "0 lost". A backlog of 5,400 older readings made a day's history incomplete, and successive pages shared a reading. A period that ended before the first reading said that none was kept, and one that ended before it began was taken.

**The cause.** A gap was dated by the reading after it, which the search left out if it lay after the period. Readings from before the period counted towards the limit. Pages were cut to the second.

**The fix.** The search also gives each session's first reading after the period, and the time since which readings are expected. A gap is dated as the accounts date it, and cut to the period. Overdue readings are counted apart. Pages are cut to the millisecond, and the search gives one more record to show where.
A long backlog was [another bug](history-calls-delivered-lost.md).
A report of a period with no expected readings no longer says that 0% came.

**The cost.** None. While a node of 94be405 leads the meter's shard, a period with an end still lacks its last gap.

**The test.** `commands.TestAHistoryIsTheSameHoweverItIsAskedFor`, and those in `report/history_test.go`.
