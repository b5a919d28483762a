# Followers keep a leader that is behind a full queue

**Found** by a model that tested the core on db888d70.

**How it showed.** One node's link falls to 200 kbit/s behind a queue of 256 KB. About 600 verdicts took over 10 s, though the other two nodes were well.

**Cause.** Bytes keep coming from the leader, so its followers never lose it, however old its messages are. The leader cannot tell in time that the fault is its own, since its peers' news waits in the same queue.

**Fix.** A follower asks for votes, and answers such requests, once its round trip to the leader has been over 2 s for a second. The round trip must have grown at three quarters of the pace of time, and those to a majority must be under 250 ms.
It drops no message, and follows the leader again with the next one. That changes only when a replica campaigns or answers a pre-vote, which is safe at any time.

**What was tried.** A cluster whose links are all thin looks much the same, and an election there only moves the queue to the next leader. The figures are the seeds in which `TestVerdictsOutlastARestartOverThinLinks` had late verdicts.

| rule | seeds |
|---|---|
| None | 3 of 30 |
| Drop all replication messages of a peer whose link has been choked for a second. This was an earlier attempt | 5 of 10, and 4 of 9 if the round trip had to be 3 s |
| Campaign, if the other round trips are under 1 s | 2 of 12, with needless elections in both |
| The same, under 250 ms | 4 of 30 |
| **The same, and only if the queue grows quickly** | 3 of 30 |

So many seeds cannot tell the last three apart. The first two of them failed the test's usual seed, which is why the next was tried. A tenth of its seeds fail with no rule at all, which is a lead for `full-link-delays-commits`.

**Tests.** `TestFollowersReplaceALeaderBehindAFullQueue` failed in 7 of 13 seeds, and now passes in 40. With real nodes, `experiments/finds/testdata/core2/choked-leader-is-kept` passed twice, and the slowest verdict took 7.3 s.
