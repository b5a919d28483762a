# Other nodes' restarts voided the mark of a node that had been killed while it caught up

**Who found it.** A tester, which was a model, showed it on real processes of a6eb697c, while it tested the fixes of replication.

**How it showed.** Node 3 was killed before it had caught up, and the others restarted three times each. It returned as node 2 was lost, and every shard waited.

**The cause.** [A full roster](nine-restarts-void-a-mark.md) merged the oldest pair of any node's lives, and so took the name of the absent node's last one.

**The fix.** Each node merges its own past lives once the list is full. Otherwise the node with the most gives way.

**The test.** `TestAMarkOutlastsLivesThatNeverCaughtUp`.
