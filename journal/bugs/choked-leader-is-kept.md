# Followers keep a leader that is behind a full queue

**Found** by a model that tested the core on db888d70. It is still open.

**How it shows.** One node's link falls to 200 kbit/s behind a queue of 256 KB. About 600 verdicts take over 10 s, though the other two nodes are well.

**Cause.** Bytes keep coming from the leader, so its followers never lose it, however old its messages are. The leader cannot tell in time that the fault is its own, since its peers' news waits in the same queue.

**Tried.** A node whose link to one peer had been choked for a second, while all its other peers were fit and near, dropped that peer's replication messages and counted it as lost. On real nodes no verdict was then late, and the slowest took 6.5 s.
But a node that catches up over thin links looks the same. `TestVerdictsOutlastARestartOverThinLinks` had late verdicts in 5 of 10 seeds, against 2 of 12 without the change. Requiring a round trip of 3 s as well left 4 of 9. So it was undone.

**Left to try.** Ignore such a peer only in the groups that it leads, so that its acknowledgements as a follower still count.

**Test.** `TestFollowersReplaceALeaderBehindAFullQueue`, which is expected to fail.
