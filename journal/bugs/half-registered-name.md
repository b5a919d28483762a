# A name that only some shards had was listed as registered

**Found** by a tester, which was a model, while it tested the Go client and the commands that read on 94be405.

**How it showed.** A new subscription ran and stopped while 6 of 20 shards had no leader. It was listed, and later missed 1,248 readings of those shards with nothing in doubt.

**Cause.** A partial registration left the other shards to the running holder. Until it got there, they let go of whatever the other consumers confirmed.

**Fix.** A new name now needs a leader in every shard, and is refused with that reason until then. A name that every shard has had may still start with some down.
At level 4 a name is provisional until all have it, so a call that fails part way cannot make it pass for known. `consumers list` says when a name is incomplete.

It costs availability: a subscription's very first start waits for all shards. Two ways to avoid that were dropped. A late registration cannot go back, since the readings may be gone.
And a new leader that first fetched the other shards' names would not cover a shard that was merely cut off from one node.

**Test.** `TestASubscriptionStartsWhileAShardIsDown`, which used to require that a new name starts too, and `TestANameIsProvisionalUntilEveryShardHasItAndUnusedUntilItConfirms`. The tester's script needs the new name to start, so it was copied and adapted: the name must either hold everything, or print nothing, fail with the reason, and not be listed.
