# A standby left the work to a forwarder that reached only a cut-off node

**Found** by a tester, which was a model, on db888d70.

**How it showed.** A machine with a node and the active forwarder lost its links to the other nodes. The receiver got none of 200 readings in 40 s.

**Cause.** The standby heard of the forwarder through that node, and a forwarder spoke only of its target.

**Fix.** A forwarder says that it is cut off once it has missed most of the nodes for a second. A standby believes that only after it has itself heard most of them for 2 s, so the cluster's return brings no takeover.

**Cost.** A forwarder that reaches only one node is relieved even if that node can serve it. It then gives back what it holds.

**Tests.** `TestAStandbyRelievesAForwarderThatHearsTooFewNodes` and `TestTheReturnOfMostNodesBringsNoTakeover`.
