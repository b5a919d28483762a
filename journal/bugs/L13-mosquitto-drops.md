# Mosquitto drops readings that it has acknowledged (L13)

**Found** by a model that listed the known bugs of 94be405 from the journal and the code. A tester, also a model, then showed it on real processes.

**How it showed.** A subscriber paused for 2 s during a backlog, and never got 3,000 of 20,000 readings. None was in doubt.

**Cause.** The broker acknowledges a message, and then drops it for any subscriber whose queue is full.

**Why no fix exists.** Mosquitto 2.0.11 was sent 3,000 messages for a subscriber whose queue held 1,000, half at QoS 1 and half at QoS 2. It answered every one with reason code 0, so a dropped message looks the same as a delivered one.
Its count of drops under `$SYS` said 2,000, about 10 s later. It said the same whether the session was the billing application's or an abandoned one. So two histories look alike even with that count, though a replay mends one and doubles every reading in the other.
Listing readings in both would let one abandoned session keep all readings in doubt, until the nodes' disks were full.

A forwarder that subscribed to its own messages would see only its own queue.

The cure is in the broker: `max_queued_messages 0`, with persistence.

**Test.** `TestASubscriberThatStallsMissesNothingThatIsNotInDoubt` is expected to fail.

**Fixed since, by a refusal.** The proof above assumes that the forwarder must go on. It now [tests the broker first](../mqtt-proof-and-fencing.md), and publishes nothing to one that drops. That test passes.
The tester's script starts a stock Mosquitto and takes "nothing was published" for a failure to run. Its copy now counts the readings that still wait in the cluster as not lost.
