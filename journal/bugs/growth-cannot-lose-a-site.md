# While a cluster grows to five replicas, the loss of one site can stop shards

**Found** by a model, as a tester of release 0.6.

**What it takes.** One ordinary fault. One of three sites loses power while `cluster replicas 5` copies. A group is exposed from the end of its first new replica's snapshot to the end of the second's, which is much of a real growth.

**How it showed.** A shard has no leader until the site returns, though three replicas and five both outlive that loss. `status` says that a node "restarted", though none did. `vouch` cannot help, so only `accept-loss` is left.

**Cause.** `View.Next` gave the fourth vote to the first newcomer that was current. Two of those four shared a site, for as long as the other newcomer's copy took.

**Fix.** The fourth vote waits until the fifth can follow at once. A group still has four voters for four commits, which is listed as `four-voters-rest-on-a-site`. [The order of changes](../order-of-changes.md) has the argument and the cost.

**Test.** `TestEveryChangeEndsAndOutlivesWhatBothLayoutsDo`, and `TestFinds/growth-cannot-lose-a-site`.
