# A new subscription missed readings of a shard that came back

**Found** by a tester, which was a model, while it tested the Go client and the commands that read on 94be405.

**How it showed.** It began while some shards had no leader. When they returned, an older consumer confirmed their first readings before the new name got there. It missed 33 to 613.

**Cause.** That of [half-registered-name](half-registered-name.md).

**Fix.** The same: a new name waits for every shard.

**Test.** `TestASubscriptionStartsWhileAShardIsDown`. The tester's script was copied and adapted: if the name waits, the nodes return, the subscription begins, and the nodes fail again under it.
