# A child's readings overtook its parent's on the way to the broker

**Found** by a tester, which was a model, while it tested the forwarders on 94be405.

**How it showed.** Up to a third of 500 meters were published out of order when the forwarder was behind at a split.

**Cause.** Each shard of a group has its own connection, and one group had a parent's last batch and its children's first.

**Fix.** A group ends with a shard's last batch, and the next is sent only once the broker has answered it.

**Test.** `TestAGroupNeverHasAParentAndItsChild` and `TestABacklogFromBeforeASplitOutlastsAStopAndATakeover`.
