# Mosquitto drops readings that it has acknowledged (L13)

**Found** by a model that listed the known bugs of 94be405 from the journal and the code. A tester, also a model, then showed it on real processes.

**How it showed.** A subscriber paused for 2 s during a backlog, and never got 3,000 of 20,000 readings. None was in doubt.

**Cause.** The broker acknowledges a message, and then drops it for any subscriber whose queue is full.

**Fix.** None, and no code was tried. MQTT has no receipt from a subscriber, so the forwarder sees the same acknowledgement either way. Two ways round that were weighed.

- Mosquitto counts its drops under `$SYS`, every 10 s by default, for all its clients together. The forwarder would have to confirm over 10 s late, which the window limits to about 400 readings a second a shard. It would then list 10 s of readings whenever any other application's queue overflowed, and a replay would double them for every sound subscriber.
- The forwarder could subscribe to its own messages. That shows only its own queue.

The cure is in the broker: `max_queued_messages 0`, with persistence.

**Test.** `TestASubscriberThatStallsMissesNothingThatIsNotInDoubt` is expected to fail.
