# Before an upgrade to level 3 was final, a returning node could not stand in

**Who found it.** A tester, which was a model, showed it on real processes of 94be405, while it tested the known bugs.

**How it showed.** A node returned from a long absence as another was lost, at format level 2. Verdicts were late until it had caught up.

**The cause.** At that level a log may have no gap, since the node may still go back to a release that reads none.

**The fix.** None exists, and [the attempt and the proof](waits-for-a-catching-up.md) say why. It stays open as `T3`.

**The test.** `TestANodeThatMayNotSkipStandsInAtOnce` is an expected failure.

**The end.** The proof assumed a way back to level 2, which no longer exists: a cluster [leaves that level by itself](../leaving-old-levels.md).
The test of one group, whose level was fixed, gave way to `TestAReturningNodeStandsInAtOnceInAClusterFromTheSecondLevel`, which stages the same failures on whole nodes.
