# In a restored cluster, a node whose `topology` and `history` are both damaged exits

**Found** by a model, as a tester of release 0.6.

**What it takes.** One ordinary fault, in a cluster that was ever restored. Both `topology` and `history` must be damaged, as when every file is cut short.

**How it showed.** The node exits with "this node was given up when its cluster accepted a loss or was restored", which is untrue. It stays down until somebody empties its directory.

**Cause.** `Layout.join` took a corrupt `history` for none, and so the node's data for that of the cluster before the restore.

**Fix.** The name of a further file, `history-NAME`, repeats the history's. A node that has neither still exits, and now says that `history` is corrupt.

**Tried.** To take a restored node's data for that of the last restore [let a rehearsal's directory in](corrupt-rehearsal-overrules.md).

**Test.** `TestANodeWithACorruptHistoryJoinsOnlyWithDataOfThatHistory`, and `TestFinds/corrupt-node-called-given-up`.
