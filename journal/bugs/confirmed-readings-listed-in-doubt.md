# Once a shard had 1,024 spans in doubt, each further one took in confirmed readings

**Found** by a model, as a tester.

**How it showed.** `tail --subscription` printed and confirmed over 6,000 readings with no fault. After one more failed batch they were all in doubt, and `consumers replay` printed them again.

**Cause.** `consumers.doubt` kept the list bounded by joining a new span to the last one.

**Fix.** From level 6 on (`SeparateDoubts`), only spans that touch are joined. At 4,096 spans the shard grants the subscription no more readings until some are settled, and `status` says so. A claim still succeeds, since that is how a holder learns of its doubts. A list with no bound was rejected, because each answer to a holder carries all of it.

**Cost.** A subscription whose doubts nobody settles now stops after 4,096 separate failures in one shard. `ConsumerLag` has a new field. Levels 5 and below keep the old rule.

**Test.** `consumers.TestAFullListOfDoubtsHasNoConfirmedReadingAndItsHolderWaits`, and `TestFinds/confirmed-readings-listed-in-doubt`.
