# An answer that `sync` holds registers a meter that could not be removed yet

**Found** by a model, while it fixed `old-answer-undoes-an-erasure`, with a mock of The Things Stack. Release 0.6 was not run.

**How it showed.** `sync` was cut off from the cluster, and held the answer about a new device's first join. The device was deleted at the server, and `meters remove` failed, saying that the cluster did not know the meter. When the link returned, the meter was registered, and its next three readings were delivered.
By reading, the same befalls a meter that has been removed once, if the answer to `sync`'s second question waits while the device is deleted and removed again.

**Cause.** A removal is recorded only in the sessions that it ends. An erasure is listed in every shard, which is what its fix uses.

**Script.** `experiments/finds/testdata/clients5/old-answer-undoes-a-removal`.

**Fix.** From level 7 a removal leaves a stamp in its meter's home, under a hash of the EUI, whether or not the cluster has the meter. A put that heeds erasures reads it as it does their stamps, so a `sync` of release 0.7 gains too.
The stamps lie in the cold archive, and are kept for good: `sync` can hold an answer for any time, and [a new device must be told from a removed one](missed-join-then-disabled.md). So they are read in a second command, only for meters with no live session.
That read counts as a change in the order of calls. Otherwise a removal with an earlier ticket could slip between it and the put.

**A wrong guess.** The stamp was first written by the command that destroys cold keys, for the EUIs in the shard's range. But a cluster's first shards are never told their ranges, so each would have kept all.

**Cost.** A removed meter takes about 25 bytes of disk for good, in both children of each later split.

**Tests.** `TestARemovalIsStampedForGoodThoughItsMeterIsUnknown` and `TestARemovalIsNotUndoneByAPutThatHasAlreadyLooked`.
