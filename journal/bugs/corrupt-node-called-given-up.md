# In a restored cluster, a node whose `topology` and `history` are both damaged exits

**Found** by a model, as a tester of release 0.6.

**What it takes.** One ordinary fault, in a cluster that was ever restored. Both `topology` and `history` must be damaged, as when every file is cut short.

**How it showed.** The node exits with "this node was given up when its cluster accepted a loss or was restored", which is untrue. It stays down until somebody empties its directory.

**Cause.** `Layout.join` took a corrupt `history` for none, and so the node's data for that of the cluster before the restore.

**Fix.** A restore makes all its nodes anew, so a node that is not removed has no data from before the last. With a corrupt `history` it joins if it survived every loss since.
Any other [still exits](corrupt-latecomer-exits.md), and now says that the file is corrupt.

**Cost.** A rehearsal's directory, with both files corrupt and beside the real cluster's credential, is no longer refused.

**Test.** `TestANodeWithACorruptHistoryJoinsIfItsDataCannotHaveBeenGivenUp`, and `TestFinds/corrupt-node-called-given-up`.
