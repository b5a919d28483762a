# Readings stayed rescued after their clean copies came

**Who found it.** It was a known limit of the accounts (U7). A tester, which was a model, showed it on real processes of 94be405, while it tested the known bugs. Another, testing the dashboard, found the wrong counts in the worst-served list.

**How it showed.** A backlog brought a clean copy of each of 48,000 rebuilt readings, and 23,424 stayed `rescued`. The worst-served list gave a meter 49 rescues in its last 128 counters, where it had none.

**The cause.** A shard knew only its last 2,048 rescues, in a ring. A session had only a count, which was halved at every 128th counter.

**The fix.** From level 4, a table beside the sessions has a *ledger* for each, with a bit for each of 128 counters. The bits have their own top counter, so a clean reading never touches them. A larger ring would only have moved the limit.

A further clean copy gets its verdict without a visit to its session. It now makes that visit only if it was heard before the ring's oldest notes, or within 30 s after them. A rescue that has no note is taken from the copy's type and day, with the mean air time. The first version let that empty an account which a later note then took below zero, unseen because the sums still agreed. The check of the accounts now refuses that. A split gives each child as many rescues as its ledgers have.

**The cost.** A ledger takes 26 bytes a session on each replica, which is 0.7 GB on each of three nodes at 27M meters. A rebuilt reading makes one more visit to memory. So does each further clean copy, in a storm that turns the ring in under a minute. Neither was measured.

**What remains.** A copy that comes over 128 counters late may not be taken off. The report's page gives this limit, which in 94be405 was about a minute at 27M meters. The metrics and the API state none, so it is a known issue, and `TestACleanCopyFromBeforeTheLedgerTakesBackItsRescue` is an expected failure. The ledgers of an upgraded cluster begin with what the ring had.

**The test.** `shard.TestALateCleanCopyTakesBackAnyRescue`, `TestTheWorstServedHaveTheRescuesOfTheirLastCounters` and `TestTheLedgersBeginWithWhatTheThirdLevelNoted`.

**Ended at level 5.** A copy that is too late to be checked is counted, and `report` then gives a lower bound. See [the decision](../arrears.md).
