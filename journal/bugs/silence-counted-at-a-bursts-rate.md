# A silence was counted at the rate of an earlier burst

**Who found it.** A tester, which was a model, found it in a browser on real processes of 94be405, while it tested the dashboard against a fleet whose true figures were known.

**How it showed.** When all stations stopped after a burst, the Lost card said 32,700 a second for a fleet that sent 3,000.

**The cause.** The estimate used the mean rate since the nodes started.

**The fix.** Each replica follows the median rate over its last 120 stretches of five seconds with traffic. The estimate uses the lower of that and the mean. The median alone would be far too high for a fleet that sends on the quarter hour, and the latest rate would be that of a burst just before the silence. The mean still decides whether a silence is a problem.

**The cost.** A kilobyte for each replica. After every node has restarted in a silence, only the mean is known.

**The test.** `trend.TestNeitherABurstNorASilenceChangesTheUsualRate` and `health.TestASilenceIsMeasuredByTheUsualRate`.

**Superseded.** The median was forgotten at a restart, and the estimate is gone. See [overdue-by-intervals](../overdue-by-intervals.md).
