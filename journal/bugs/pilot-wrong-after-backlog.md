# A station's backlog changed the pilot's figures

**Who found it.** A tester, which was a model, showed it on real processes of 94be405, while it tested the operator's tools. Its script was lost, so the cause was found again from the code.

**How it showed.** After a backlog, part of the period was left out, and the share of missing readings was wrong.

**The cause.** The search by time and the count of gaps both assumed that a feed is nearly in order.

**The fix.** Gaps and histories are now made from sorted counters. A feed that fits the budget of reports is read whole. A larger one is still searched by the median time of 31 records, which a backlog misleads only where it outnumbers the live reports.

**The test.** `pilot.TestABacklogChangesNoFigure`.
