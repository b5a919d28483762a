# A cut link put a meter's MQTT messages out of order

**Who found it.** A model, testing the clients and connectors on 8a898b7b.

**How it showed.** After a cut of 15 s between the one forwarder and its broker, a meter's counters came as 0, 2, 1.

**The cause.** The forwarder gave up its connection and made another, but the kernel went on retransmitting the closed one's messages.

**The fix.** A publishing socket has `SO_LINGER` 0, so closing it, or the end of the process, drops what is unsent. Those readings were in doubt already. A broker may log a reset when a forwarder stops. A proxy that holds the bytes can still deliver them late, which is `replaced-forwarder-publishes-late`.

**The test.** `TestAClosedConnectionSendsNothingLater` in `internal/forward/mqtt`.
