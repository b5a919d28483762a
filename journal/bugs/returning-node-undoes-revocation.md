# A lost node's return undid a revocation made after the loss

**Who found it.** A tester, which was a model, showed it on real processes of fad90bec, while it tested the operator's tools.

**How it showed.** A consumer was revoked after `accept-loss`. When the lost nodes returned, it could read again.

**The cause.** Nodes take any topology with a higher version, and the lost history had made more changes than the survivor.

**The fix.** It shares [the cause and the fix of an overruled node's topology](overruled-node-brings-old-topology.md): a change after the loss raises the version to the time.

**The test.** `TestAnOverruledNodeBringsBackNoTopology`.
