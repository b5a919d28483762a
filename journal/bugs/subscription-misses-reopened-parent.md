# A running subscription never went back to a shard whose split an accepted loss had undone

**Found** by a model, as a tester who read the Go client beside the rules of an accepted loss.

**How it showed.** A follower crashed just as a shard was split, and the other two nodes served the children and were then lost. After `accept-loss` the parent was live again, and took reports until it was split anew.
A `tail --subscription` that ran throughout got none of those 60 readings, and no error. A running plain `tail` got them only after the second split.

**Cause.** A walk never began a shard twice. The children were still in the survivor's topology, so their streams got `UNAVAILABLE` and waited.

**Fix.** Whoever reads a child begins its walk anew when the client learns of another history (client/undone.go). A subscription does so too before it hands over a child's batch of a history that it did not know, or when a child has gone.
It stays the same holder and resumes each shard where it was, so `Run` goes on, nothing falls into doubt, and the forwarders need no step of their own.
Once a parent answers that it is not sealed, the holdings in its descendants are dropped, and a `Confirm` of their batches does nothing.

**Also tried.** Dropping them whenever the parent has new records. If it had been split again already, the new children's first batches then fell into doubt.

**Cost.** After such a loss the handler may get a sealed parent's last, empty batch again.

**Tests.** `client`: `TestASubscriptionGoesBackToAParentThatALossHasOpenedAgain` and `TestAReaderDoesNotWaitForTheChildrenOfASplitThatALossHasUndone`. The script is `experiments/finds/testdata/core3/subscription-misses-reopened-parent`.
