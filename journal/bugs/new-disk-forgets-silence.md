# A new disk made a silent network healthy

**Who found it.** A tester, which was a model, found it while it tested `status`, the alerts and `explain` on 94be405.

**How it showed.** No station reported, and `status` said so. The node that had taken the reports got a new disk, and `status` was healthy for good.

**The cause.** Each node alone remembered how many reports it had taken.

**The fix.** Every node also stores a lower bound for the whole cluster: so many reports since such a time. Bounds merge by taking the higher rate, so nothing is counted twice, and an old one fades as newer reports come. A table of each node's rate was rejected, since a replaced node has another number. The field is new in the `roster` file, and 94be405 ignores it.

**The test.** `health.TestASilenceOutlastsTheDisksThatCountedTheReports` and `roster.TestARestartKeepsTheWholeClustersTraffic`.
