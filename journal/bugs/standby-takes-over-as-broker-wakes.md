# A standby replaced a healthy forwarder as their broker woke

**Found** by a tester, which was a model, on db888d70.

**How it showed.** Mosquitto stalled for 5.5 s, and about 4,500 of 10,000 readings ended in doubt and unpublished.

**Cause, fix and cost.** They are those of [the network server's case](standby-takes-over-as-server-returns.md). A target that takes readings during a look now also counts as reached, however slow its logins are.

**Tests.** `TestNoOutageThatAllShareBringsATakeover`, and the cases `mqtt` and `http` of `TestAnOutageOfTheTargetCostsNothingBesideAStandby`.
