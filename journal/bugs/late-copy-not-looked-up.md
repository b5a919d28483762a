# Readings that a sound but slower gateway had heard stayed in doubt

**Found** by a tester, which was a model, while it tested the fixes of the clients and forwarders on fad90bec.

**How it showed.** The server ignored one gateway, and a sound one reported each frame 1 s later. None of 100 readings reached the server.

**Cause.** [Other copies were looked up](ignored-gateway-strands-readings.md) only for a reading whose copies had not been gathered live. Gathering ends after 500 ms, and a later verdict was forgotten.

**Fix.** An undelivered reading collects the copies that the live audit feed brings later. They are sent once none of its other copies is likely to be taken.
A delayed search was rejected, because one ignored gateway would then keep every shard's audit feed being searched.

**Cost.** One map entry for each undelivered reading, and one look-up for each verdict.

**Test.** `TestALateCopyGoesIfTheFirstGatewayIsIgnored`.
