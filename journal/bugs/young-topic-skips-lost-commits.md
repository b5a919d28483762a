# A forwarder skipped all that a young Kafka topic had lost

**Who found it.** A model, testing the clients and connectors on 8a898b7b.

**How it showed.** A broker's disk went back to before a topic's first reading. The forwarder noticed, called the topic new, and went on from its name's position. The topic ended with 200 of 800 readings.

**The cause.** A topic got its first position only with its first reading, so losing the one lost the other.

**The fix.** `Open` commits the cursors that it adds, as PostgreSQL's does. A running forwarder that finds no position at all now waits and says why, as it does for a table. That costs one transaction when a topic is new.

**The test.** `TestATopicThatHasLostAllItsReadingsBeginsWhereItFirstDid` in `internal/forward/kafka`.
