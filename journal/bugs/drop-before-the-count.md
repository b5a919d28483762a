# An MQTT run ended before the broker had counted its drops

**Shown** on real processes by a tester, which was a model.

**How it showed.** Mosquitto had `max_queued_messages 5500`, which passes the probe. The forwarder published 6,000 readings for an absent subscriber, got SIGTERM, and exited with 0. The subscriber got 5,500. A replay had the same gap, and always ends at once.

**Cause.** The count of drops comes only every 10 s.

**Fix.** A run that ends waits for the next count, for at most 15 s, and exits with code 5 if it has risen. Its readings are confirmed before that, so a supervisor that kills it meanwhile causes no doubt.

**What is left.** A forwarder that is killed, replaced or stopped without its broker cannot wait, and its successor takes the count as it finds it. To confirm only after each count would [cap a shard at 400 readings a second](../mqtt-proof-and-fencing.md).
The count and the cursors could be kept in a retained message. That was not tried.

**Tests.** `TestARunThatEndsWaitsForTheBrokersCountOfDrops` passes. `TestADropJustBeforeAKillIsNoticed` is expected to fail.

**Fixed for a kill too.** Each family's uncounted readings are named in a retained message, with the count before them. It goes on the same connection as they do, and ahead of them. Its spans have open ends, which the cluster closes, so it changes only about twice in an interval.
The next run compares the count, and exits with 5 as its predecessor would have. A replay has a note of its own.

Mosquitto 2.0.11 lets its count expire after 60 s, and any broker forgets it in a restart. Nothing can then say whether there was a drop, so the run names the readings in its log and goes on. To exit would have stopped forwarding after every long outage.
