# A registration understated the readings that its name had missed

**How it showed.** `TestHeldReadingsGoWhenHistoryWould` failed once under the race detector, and then in the tenth run with eight at a time on three cores. `consumers register` said 38 readings, where 60 were missed.

**Cause.** The client repeats a registration if a leader changes during it. Only a shard that lacked the name gave its count, so those that the first try had reached were left out.

**Fix.** A shard also gives the count for a name that has confirmed nothing yet. Only the shards that lack the name can refuse it. The test now registers twice.
