# A disk that hung on reads silenced the critical alert

**Who found it.** A tester, which was a model, found it on real processes of 001dc447, while it tested the operator's tools.

**How it showed.** One node was down, and another's disk hung. Nothing was acknowledged for 150 s, and only warnings fired.

**The cause.** A status read each shard's last readings, from the disk if need be. So the hung node never finished judging the cluster, and went on exporting its last judgement. The alert believes the nodes that reached the most others, which was that one.

**The fix.** A status takes only the readings that are in memory. And a node withdraws its judgement if the next takes over 10 s.

**The test.** `feed.TestRecentRecordsNeedNoDisk` holds the new reader to memory. `TestAStatusWaitsForNoRead`, in the simulation, asks a leader whose reads hang for its status. Both fail without the fix. Nothing tests the withdrawal.
