# `accept-loss` forced a stale survivor that was cut from a better one

**Found** by a model that tested storage and accepted losses on 8cda4d90, as real processes.

**How it showed.** Of four nodes, 2 and 3 were cut apart, and 3 had missed what 2 and 4 committed. Node 4 was lost. In 5 runs of 11, the command forced node 3, and lost 741 acknowledged readings that node 2 had.

**Cause.** The command took a node's status for the nodes that it reaches. But a status goes round a cut link by way of a third node, and the choice of the best log does not.

**Fix.** The command refuses if for 10 s some running node does not hear another. The cost is that a cut or choked link between survivors must be mended first, or one of them stopped.

**Test.** `TestALossIsRefusedWhileTwoSurvivorsAreCutApart`.
