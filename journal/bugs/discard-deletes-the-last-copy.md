# `cluster discard` could delete a shard's last copy

**Found** by a model, by reading, as tester of the fix for [set-aside-never-fits](set-aside-never-fits.md).

**Cause.** That fix lets a node that is not ready delete what it has set aside, and a node now counts as ready beside a shard with no leader. If the best survivor dies before it has sent a shard to anyone, those files are all that is left of the shard.

**Fix.** A node refuses while any shard has no leader.

**Test.** `TestNothingIsDiscardedWhileAShardHasNoLeader`. It makes the file itself: no try has brought real nodes to a last copy, since the survivor had always sent its shards in time.
