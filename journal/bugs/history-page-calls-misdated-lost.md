# A page of a meter's history called a delivered reading lost

**Who found it.** A model saw it in the dashboard's browser test, on 4e4662be.

**How it showed.** A meter had 6,000 readings and one loss. A station's clock had dated three of them out of order, and the first page said "3 lost".

**The cause.** Pages are cut by time, but gaps lie between counters. A reading on another page was known only if it was the lowest after the period.

**The fix.** The search notes the counter of each reading that it leaves out, and gives those that are next to a listed one. A gap is counted only beside a listed reading. That costs 24 bytes for each such reading while the search runs.

**The test.** `commands.TestAHistoryCallsNoReadingLostThatIsDatedOutOfOrder`.
