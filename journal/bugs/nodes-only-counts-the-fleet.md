# `status --nodes-only` counted problems of the fleet

**Who found it.** A tester, which was a model, left it as a lead while it tested `status` on 03077ee7.

**How it showed.** It exited with 2 while kept frames were about to expire, so the loop of an upgrade would not go on. So it did if they took half their room, if meters shared keys, or if a client's credential ended within 30 days.

**The cause.** Nodes raise these as alerts, and every alert counted as a problem of its node.

**The fix.** They are marked as `traffic`, and keep their kind. They are known by their words, because that works for the nodes of 94be405 too. Whoever rewords one must change `health.trafficAlerts`. Kept frames in bad blocks still count, and so does a disk that a consumer fills.

**The tests.** `health.TestOnlyAlertsAboutNodesHoldUpARestart`, and `TestACredentialThatIsEndingRaisesAnAlert` on real processes.
