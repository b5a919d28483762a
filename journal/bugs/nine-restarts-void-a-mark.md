# One node's restarts voided another's mark

**Found** by a model that tested replication on 94be405.

**How it showed.** One node was down while another restarted nine times. The first returned as the third was lost, and every shard waited.

**Cause.** A roster lists eight lives. It dropped the oldest, and could then confirm no node's mark from before that one.

**Fix.** A full roster merges two old lives of one node into an entry that names none. It then doubts only that node's marks from before those lives. The entry has the usual form, so 94be405 passes it on,
and takes it for a life elsewhere, which errs towards waiting. A roster with more than three nodes still drops its oldest, so that former members leave it.

My first rule merged only while the list had fewer than three nodes. But the returning node is admitted before it is judged, and that made three.
My second merged the oldest pair of any node. A tester showed on a6eb697c that this took the name of an absent node's life which had never caught up. Now each node merges its own past lives once the list is full, which costs it nothing, and otherwise the node with the most gives way.

**Test.** `TestAMarkOutlastsTheRestartsOfOthers` and `TestAMarkOutlastsLivesThatNeverCaughtUp`. If the merged entry raises no doubt, `TestHalfACatchingUpProvesNoMark` loses a reading.

**What it costs.** A node's own restarts were [another bug](crash-loop-voids-a-mark.md).
A merged life has no name, so `cluster vouch` is no longer refused for a disk from before it.
