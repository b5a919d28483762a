# An MQTT run ended before the broker had counted its drops

**Shown** on real processes by a tester, which was a model.

**How it showed.** Mosquitto had `max_queued_messages 5500`, which passes the probe. The forwarder published 6,000 readings for an absent subscriber, got SIGTERM, and exited with 0. The subscriber got 5,500. A replay had the same gap, and always ends at once.

**Cause.** The count of drops comes only every 10 s.

**Fix.** A run that ends waits for the next count, for at most 15 s, and exits with code 5 if it has risen. Its readings are confirmed before that, so a supervisor that kills it meanwhile causes no doubt.

**What is left.** A forwarder that is killed, replaced or stopped without its broker cannot wait, and its successor takes the count as it finds it. To confirm only after each count would [cap a shard at 400 readings a second](../mqtt-proof-and-fencing.md).
The count and the cursors could be kept in a retained message. That was not tried.

**Tests.** `TestARunThatEndsWaitsForTheBrokersCountOfDrops` passes. `TestADropJustBeforeAKillIsNoticed` is expected to fail.
