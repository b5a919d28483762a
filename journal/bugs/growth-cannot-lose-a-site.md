# While a cluster grows to five replicas, the loss of one site can stop shards

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** One ordinary fault. One of three sites loses power while `cluster replicas 5` copies. A group is exposed from the end of its first new replica's snapshot to the end of the second's, which is much of a real growth.

**How it showed.** A shard has no leader until the site returns, though three replicas and five both outlive that loss. `status` says that a node "restarted", though none did. `vouch` cannot help, so only `accept-loss` is left.

**Cause, mostly from reading.** `View.Next` gives the fourth vote to the first newcomer that is current, and `View.ready` gives the fifth to one that is still empty. An empty voter is not trusted, so a site with two of the four filled replicas leaves only two votes that count. By the same count, a restart beside one absent node also stops the group meanwhile, which neither size allows. That was not run.

**What would be right.** Promote neither newcomer until both are current, unless the fourth vote leaves every zone with less than half.

**Test.** `experiments/finds`: `TestFinds/growth-cannot-lose-a-site`, which is expected to fail.
