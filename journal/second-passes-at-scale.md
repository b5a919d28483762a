# Second passes on a large cluster

**Problem.** Passes took 7 s on three nodes. On [24 machines](270m-meters.md), 13 were still owed a minute after the storm, and nine when the run ended, with the cores idle.

## The cause

The samples show it. From 40 s after the storm, 21 nodes owed nothing. Three owed exactly one pass for each shard that they led, and used no more CPU than the others. They were among the nodes that had owed the most in the first seconds.
The player stores four meters of its own just before it plays, in separate calls. Some shards had begun their sweep before the last of those came, and so were owed a second.

Sweeps are spaced, so that keys which come all day take a tenth of the time. That rule let 30 s of work go free, and counted core-seconds by the clock, with all that the node did for its peers' rounds meanwhile. One sweep of 540M verdicts in a storm cost more, so the second waited for minutes.
No log says so, since the reason was logged only for debugging. It is inferred from the counts, and a test of the rule shows the wait.

| what waited | now |
|---|---|
| The second sweep, for ten times the first one's core-seconds | Three passes in a row never wait, whatever they cost, and work counts as a share of the node. In the long run it is still a tenth |
| A failed round paused for up to ten times its work, and the two rounds behind it counted as failures too | They do not. The time that a round has waited is part of its pause, which ends when a node comes or goes |
| A round that is shed is halved, and doubled after each whole search of 4 s. From one group that took 15 searches | It takes five |
| A survey, and the call for sweeps, asked each node in turn, and pages were read one at a time | All nodes at once, a page on each core, and up to 12 shards at once |

To delete the spacing was the other choice. A large fleet gets keys every few seconds, so its nodes would then read their whole history without end.

## What was measured

Each is one run, on five shared cores. None is large enough to meet the first row's wait.

| from the end of the load until none was owed, s | before | now |
|---|---|---|
| 16 nodes, one killed, and four keys that come 4 s apart | 13.9 | 10.6 |
| 9 nodes on three cores, starved for 11 s, so that over 200,000 late reports are searched again | Not run | 36 |

In the second, no search had to be repeated. I had expected that one shed search on any node would keep halving every node's rounds. A round that takes over 16 s now logs which nodes refused it, and how many searches it lost.

## Left

- A sweep unpacks every verdict, at 0.4 µs, to find the few that are unexplained. To skip packs that have none would help only a benchmark's clean filling. A feed of the unexplained ones would help a real fleet, and needs a level.
- One node whose search is pressed holds up every round, since each has reports for all nodes.
