# A lost node's return removed its peer's replacement

**Who found it.** A tester, which was a model, showed it on real processes of fad90bec, while it tested the operator's tools.

**How it showed.** After `accept-loss` and `cluster replace`, the other lost node returned. The new node left the topology, the removed one was a member again, and every shard stopped.

**The cause.** Forcing the metadata group left the topology's version as it was, so the overruled history's was not older.

**The fix.** It shares [the cause and the fix of an overruled node's topology](overruled-node-brings-old-topology.md): a change after the loss raises the version to the time.

**The test.** `TestAnOverruledNodeBringsBackNoTopology`.
