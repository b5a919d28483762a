# The worst-served list lagged by minutes

**Who found it.** A tester, which was a model, found it in a browser on real processes of 94be405, while it tested the dashboard against a fleet whose true figures were known.

**How it showed.** With 2M meters, 9 of the 20 were right for 40 s after a storm. With two nodes dead, it said "None so far". The Collected card counted fewer silent meters than the report.

**The cause.** A leader looked at 2,048 sessions in each call, on the assumption of five calls a second, and got one. The page took an empty list for good news. The totals knew only the silent meters that have an interval.

**The fix.** Each call looks at a tenth of the shard, and the page gives that age. It says which shards have no leader. The totals count the other silent meters too.

**The cost.** By estimate, at 10 to 20 ns a session, the two surveys take about a tenth of a core more in a cluster of 27M meters.

**The test.** `shard.TestTheWorstServedOfALargeShardAreFoundInOneRound`, and `dashboard.TestBrowserListsTheWorstServedOfALargeFleetOrSaysThatItCannot` on real nodes.
