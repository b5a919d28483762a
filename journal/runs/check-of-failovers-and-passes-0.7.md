# A check of the fixes of failovers and second passes, at d88f69a4

The checker was a model that wrote none of them. It read 6a313344, 88d9aab2, 9324017f, 71ef7ff8, 9a893c7d, 98cdeb49, 46a91fee, ea933e0d and 1d5ffcb5.
It found no bug that they cause. It showed and fixed an older one, [busy-failover-loses-repairs](../bugs/busy-failover-loses-repairs.md).

## By the code

The changes of elections move only the moment at which a replica campaigns, answers a pre-vote, steps down or is told to skip. The rules for votes, commits and a skip's end are as they were.
An empty probe is an ordinary append of Raft. A member whose election is put off stays suspect meanwhile.

## Real nodes

These are single runs of `core3/checker` on three shared cores, but for the last. "Before" is the parent of 6a313344. The third and fourth had the new fix.

| what | result |
|---|---|
| Five replicas, 150 ms apart with 6% loss, and then 25% more at one node | Passed with no election under load, as before |
| Five replicas, of which two and then three are upgraded from 0.6. Two at a time are cut off, deaf, mute, killed or paused, and one link is thin | Passed. The slowest verdict took 5.8 s, and the passes ended |
| Three nodes with all links at 400 kbit/s, then one at 200, then 15 times the load and a kill | Nothing was lost, all 2,118 pairs gave readings, and the passes ended. 259 records were dated over 2.5 s late, and 134 before. 57 elections and handovers were logged, and 45 before |
| Two upgraded nodes and one of 0.6. Two are paused, and then one is dead for 90 s | Passed. No pass was owed before the dead node returned |
| 400 frames with damaged addresses come while shards wait. Half of their meters are erased and registered again before the passes have run | The erased meters got no reading. The others had 173 before the passes, and all 200 after |

## Simulations

- The three planted bugs of second passes are each caught three times. The replanted one is caught by seeds 2, 9 and 12.
- The cluster's simulation passed 60 seeds from 810,001 of single and of overlapping faults, and of each kind of `TestFiveReplicas`.
- The replicas' simulation ran from that seed too, most tests with three times their usual seeds, and the last twelve with the usual number.
  One test failed: `TestNoForkComesBeforeEntriesThatAreNotInDoubt` misses its own premise in seeds 810,025 and 810,133, with or without these fixes.
- With the rules for a deserted leader, serving first, probes, streams, a choked leader and hampered searches taken out together, each of their eight tests failed.
  That was not tried for the tests of 6a313344, 88d9aab2, 9324017f and 71ef7ff8.

## Leads

- By the code, a node that has a go-between does not count a shard as leaderless. So beside a cut link, only the gatherer may notice that candidates get no answer, while another node holds the copy.
- A report's wait on a thin link between nodes seems to make its date late, by up to 7 s in the third run.
