# One disk with read errors stalled a reader

**Found** by a model that tested replication and storage on 94be405.

**How it showed.** Each read on one node failed after 10 ms. A reader got nothing of one shard for 40 s, though the two other replicas were sound.

**Cause.** The search for an offset tried every later block before it reported damage. The client took any attempt that lasted so long for one that had been served, and began again with the same node.

**Fix.** A consumer's search ends after eight failed reads. The client counts an attempt as served only if it brought a batch, which also covers one read that takes seconds.

**Test.** `TestAConsumerSoonLeavesADiskThatFailsEveryRead`, for the node's half.
