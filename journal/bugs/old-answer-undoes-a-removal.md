# An answer that `sync` holds registers a meter that could not be removed yet

**Found** by a model, while it fixed `old-answer-undoes-an-erasure`, with a mock of The Things Stack. Release 0.6 was not run.

**How it showed.** `sync` was cut off from the cluster, and held the answer about a new device's first join. The device was deleted at the server, and `meters remove` failed, saying that the cluster did not know the meter. When the link returned, the meter was registered, and its next three readings were delivered.
By reading, the same befalls a meter that has been removed once, if the answer to `sync`'s second question waits while the device is deleted and removed again.

**Cause.** A removal is recorded only in the sessions that it ends. An erasure is listed in every shard, which is what its fix uses.

**Script.** `experiments/finds/testdata/clients5/old-answer-undoes-a-removal`.
