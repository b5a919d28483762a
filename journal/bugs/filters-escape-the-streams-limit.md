# One consumer's filters took 2 GB of a node

**Found** by a model, as tester. 2,048 streams with the longest lists of stations and meters were all served, and the node held 1 MB for each.

**Cause.** The quota counted a stream by its shards alone.

**Fix.** Each 512 names count as one shard. One credential can so have about 64 MB of filters at a node, and all together 256 MB.
At first each stream's list counted by itself. The tester of this fix found that the Go client, which sends its list with each shard's stream, could then read only 126 shards with 32,768 meters. So a credential's streams now share equal lists.

**Test.** `TestAStreamsFiltersCountTowardsTheQuota`, `TestAFilterCountsOnceForAllStreamsThatNameIt`, and the script of this name.
