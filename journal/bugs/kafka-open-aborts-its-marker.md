# A Kafka forwarder's start could wait for 30 s

**Who found it.** A model, while it repeated tests of the Kafka forwarder under the race detector on busy cores.

**How it showed.** About one `Open` in a hundred never read its own marker, and waited until its deadline.

**The cause.** franz-go 1.22.3 sends a topic's first record before it stores the topic's partitions. If the transaction ends in between, the library finds no partition in it, aborts it, and returns no error.

**The fix.** `Open` writes its marker twice, and waits for the second. That one cannot be sent before the partitions are stored, and every later transaction includes the same partition.

**The same race on the first reading.** On brokers before Kafka 4, it makes the next transaction omit the reading's partition. We staged that with a partitioner that holds the library at that point, and franz-go's broker refused the write with `INVALID_TXN_STATE`. By our reading, Kafka before 3.6 would take it outside the transaction. franz-go 1.22.6 still stores the partitions last.
A connection now waits for the library's store before it ends its first transaction on each topic. It does that by purging a topic that does not exist, which the library runs after the update that is under way.

**The tests.** `TestOpenOutlastsASilentAbortOfItsFirstTransaction` and `TestEveryTransactionNamesThePartitionOfItsReadings` in `internal/forward/kafka`.
