# In a restored cluster, a node whose `topology` and `history` are both damaged exits

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** One ordinary fault, in a cluster that was ever restored. Both `topology` and `history` must be damaged, as when every file is cut short.

**How it showed.** The node exits with "this node was given up when its cluster accepted a loss or was restored", which is untrue. It stays down until somebody empties its directory.

**Cause, mostly from reading.** `Layout.join` (internal/server/layout/history.go) takes a corrupt `history` for none, and the node is no survivor of the history that it was made in. By the code, the same holds for any node that joined after an accepted loss.

**What would be right.** Rebuild the node, or at least say that its history cannot be read.

**Test.** `experiments/finds`: `TestFinds/corrupt-node-called-given-up`, which is expected to fail.
