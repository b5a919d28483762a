# A Kafka forwarder's start could wait for 30 s

**Who found it.** A model, while it repeated tests of the Kafka forwarder under the race detector on busy cores.

**How it showed.** About one `Open` in a hundred never read its own marker, and waited until its deadline.

**The cause.** franz-go 1.22.3 sends a topic's first record before it stores the topic's partitions. If the transaction ends in between, the library finds no partition in it, aborts it, and returns no error.

**The fix.** `Open` writes its marker twice, and waits for the second. That one cannot be sent before the partitions are stored, and every later transaction includes the same partition. By our reading, the same race on the first reading makes the next transaction omit a partition on brokers before Kafka 4, which those from 3.6 on refuse; that was not seen.

**The test.** `TestOpenOutlastsASilentAbortOfItsFirstTransaction` in `internal/forward/kafka`.
