# Two nodes that are cut off with the metadata group mark the other nodes dead

**Found** by a model, as a tester of release 0.6.

**What it takes.** One ordinary fault. A partition outlasts `--dead-after`, and the small side has two of the metadata group's three nodes.

**How it showed.** The topology places every group on three nodes. After the cut has healed, 34 of 66 replicas have moved for good, against 23 when the right two nodes are marked.

**Cause.** `absence.Judge` went by the nodes in its reach, and never asked whether those are most of the cluster.

**Fix.** It marks no node dead until it has heard at least half of the nodes that are not dead, for a whole `--dead-after`. Without that wait, the first links to come back after a cut would make it a majority that gives up the rest.
Nodes whose loss was accepted are given up as before, until they are heard again, since `accept-loss` needs their groups placed elsewhere.

**Cost.** If most nodes are truly lost at once, and the metadata group is not, nothing is rebuilt until an operator replaces them or accepts the loss. An alert says so.
The topology does not record who has joined since a loss, so a judge that restarts inside a minority takes those nodes for lost ones.

**Test.** `TestAMinorityGivesUpNoNode`, `TestAMinorityGivesUpOnlyTheNodesWhoseLossWasAccepted`, and `TestFinds/minority-gives-up-the-majority`.
