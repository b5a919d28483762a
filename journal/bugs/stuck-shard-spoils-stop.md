# One waiting shard put every shard's unsent readings in doubt at a stop

**Found** by a tester, which was a model, while it tested the forwarders on 94be405.

**How it showed.** With 3 of 10 shards down, SIGTERM left about 10,000 readings of the sound ones unpublished and in doubt.

**Cause.** The confirmations and the release shared 5 s, and the waiting shards used all of it.

**Fix.** Each shard is confirmed, released and listed by itself. The PostgreSQL and Kafka forwarders had a like fault: they repeated one `Confirm` without end, so the sound shards' later readings stayed unconfirmed. That call now gives up after 10 s, and the next has newer cursors.

**Test.** `TestAShardThatWaitsKeepsNoOtherFromBeingGivenBack`. The stores' change has no test.
