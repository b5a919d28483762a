# A second problem of one kind was not logged

**Who found it.** A tester, which was a model, found it while it tested `status`, the alerts and `explain` on 94be405.

**How it showed.** While one consumer was stalled, no node logged that a second had stalled too.

**The cause.** The log went by a problem's kind alone.

**The fix.** A problem also has a subject: its node, consumer or type, and for a node's alert its words without their figures. Alerts of one node that differ only in figures are counted, and all are logged when their number grows. If one takes another's place between two checks, that reads as a change of figures, and the next reminder logs it.

**The test.** `health.TestProblemsOfOneKindAreToldApartForAsLongAsTheyLast`, `server.TestASecondProblemOfOneKindIsLoggedToo` and `server.TestASecondAlertThatDiffersOnlyInItsFiguresIsLoggedToo`.
