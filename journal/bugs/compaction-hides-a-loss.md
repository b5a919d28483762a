# A compacted Kafka topic hid the loss of confirmed readings

**Found** by the author of [the mending](../kafka-partial-losses.md), and shown on real processes by a tester. Both were models, and the broker was franz-go's.

**How it showed.** A topic that is compacted after a week lost its only transaction. The forwarder noticed, aborted its next one, connected again and went on. The topic had 200 of 220 readings, and all were confirmed.

**Cause.** The aborted transaction had lengthened the log again, and in a compacted topic any missing record was excused. So this was the usual result of a loss under load.

**Fix.** A mark has its record's timestamp. Compaction excuses only a record that is older than `min.compaction.lag.ms`, which is as long as the owner wants readings to stay.
To demand a later record with the same key was rejected, since an owner's tombstone vanishes too, and the forwarder would then write an erased meter's readings again.

**Test.** `TestCompactionExplainsAMissingReadingOnlyAfterItsLag`.
