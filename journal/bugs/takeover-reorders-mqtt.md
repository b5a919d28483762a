# A replaced MQTT forwarder went on publishing

**Found** by a tester, which was a model, while it tested the forwarders on 94be405.

**How it showed.** It went on for 6 s beside its successor, and every meter was out of order.

**Cause.** It finished the readings in hand after it had been fenced, though they were in doubt by then.

**Fix.** It stops as soon as it hears, which takes up to a second. So a successor that finds readings in doubt just before its start waits 1.5 s.

**What is left.** A forwarder that is frozen or cut off, or whose link to the broker is slow, can still publish late. Those readings are listed as in doubt. No fix exists, since a broker cannot fence a publisher.
With a shared client id, an old one that is cut off from the cluster would just connect again. The successor sees the same whether the old messages are lost or delayed, and must go on in the first case but wait in the second.

**Tests.** `TestABacklogFromBeforeASplitOutlastsAStopAndATakeover`. `TestAReplacedForwarderPublishesNothingAfterItsSuccessor` is expected to fail, as `replaced-forwarder-publishes-late`.

**Since then** the wait of 1.5 s is gone, and [the broker fences the earlier forwarder](../mqtt-proof-and-fencing.md#fencing). That also ends `replaced-forwarder-publishes-late`.
