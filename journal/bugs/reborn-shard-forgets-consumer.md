# A shard that began again forgot its consumers

**Found** by a tester, which was a model, while it tested the operator's tools on 8a898b7b.

**How it showed.** A shard lost all its replicas, and the loss was accepted. Two subscriptions were restarted 4 s apart. The second never got 168 of 600 new readings, and none was listed as in doubt.

**Cause.** The empty shard had no consumers. The first to register again confirmed the new readings, and the second began after them, like any new name.

**Fix.** A shard with no consumer keeps everything, so the harm begins with the first registration. A shard that lacks the name now says whether it has had a loss, and has let go of no reading since.
If so, the registration fetches the other shards' names, and that shard adds them all in one command. With several commands, the first name could confirm before the last was there. This needs level 4.

Doing it in `accept-loss` was rejected: the shard may take no command until nodes have been replaced, and a consumer could then come first.

**Cost.** One more round of the shards for such a registration. A name that is being removed at that very moment can return in that shard. `consumers list` shows it, and it must be removed again.

**What remains** is [`lost-name-misses-readings`](lost-name-misses-readings.md): a loss can take one name from every shard, or from a shard whose other consumers go on at once.

**Tests.** `TestAShardThatBeginsAgainKeepsReadingsForEveryConsumer` and `TestOtherShardsNamesAreAddedOnlyJustAfterALoss`.
