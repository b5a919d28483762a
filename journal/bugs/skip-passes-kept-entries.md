# A sound node skipped the entries that were kept for it

**Found** by a model that tested the store on 949583ec.

**How it showed.** Two replicas had the same hole in a feed, and kept their logs for the third. It returned while one of them was down, and was told to skip. 6,176 acknowledged readings were lost.

**Cause.** A skip goes to the last backed entry, and a snapshot with a hole had moved that on.

**A wrong guess.** A skip that ends before the damage is no safer, since the snapshot that fills the gap also covers what follows it.

**Fix.** While a leader keeps its log because of damage, or is still loading, it orders no skip to a whole replica that can fetch from that log.

**Cost.** Commits in such a shard wait until the replica has fetched its backlog. One that the log no longer reaches still skips, which is [the open case](snapshot-drops-last-entries.md).
That wait is open as `damaged-leader-awaits-backlog`, with `TestANodeStandsInAtOnceBesideADamagedLeader` as its expected failure. The leader cannot tell a lost node that will return with sound feeds from one that will not, and in the second case a skip loses readings.

**Test.** `TestASoundReplicaSkipsNoEntriesThatWereKeptForIt`, and `TestASoundReplicaSkipsNoEntriesThatARestartedLeaderKept`.
The second failed at first, through the simulation's fault: each start deleted the log before the checkpoint. A real node releases nothing until its shard has loaded, and a feed remembers its damage in a file. A damaged node of the simulation now keeps its log too.
