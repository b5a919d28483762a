# A replaced MQTT forwarder went on publishing

**Found** by a tester, which was a model, while it tested the forwarders on 94be405.

**How it showed.** It went on for 6 s beside its successor, and every meter was out of order.

**Cause.** It finished the readings in hand after it had been fenced, though they were in doubt by then.

**Fix.** It stops as soon as it hears, which takes up to a second. So a successor that finds readings in doubt just before its start waits 1.5 s. A forwarder that is frozen, or cut off from the cluster and not from the broker, can still publish late, since a broker cannot fence it.

**Test.** `TestABacklogFromBeforeASplitOutlastsAStopAndATakeover`.
