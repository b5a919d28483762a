# Checking the fourth release again, with splits

This repeats [the last check](fourth-release-check.md) on the finished system. Since then shards can split, a follower can skip what it missed, a replica votes while its checkpoint loads,
an overloaded node refuses whole transmissions, nodes enclose small messages in larger writes, and erased readings are blanked on disk.
The checker had written none of the product, and afterwards wrote the one mend below. Every run is listed, and each drew a new seed. No limit, timetable or workload was eased after a failure.

**All 16 runs on 09e6d40 passed.** In all 32 runs no reading was wrong or doubled, no verdict was late outside an excused period, and no node crashed.
Four earlier runs failed through one fault: **after a shard had been split twice, it held back clean `plain` frames,** which would in time have expired. That was mended before the last 16. A fifth failed through a fault of the recorder.
The last check's breach of promise 4 is gone: when a node returned after 180 s as another was lost, the slowest verdict took 6.8 s, where it had taken 29 s.

No run was made on a later commit than 09e6d40.

## The promises, and what checks each

"Runs" are the recorded runs on separate machines, [below](#method). A test's name means that only its authors' test checks the promise.
The last check's trials by hand were not repeated, so [its table](fourth-release-check.md#the-promises-and-what-checks-each) still stands for keys, profiles, monitoring, security, backups and reports.

| promise | where | checked by |
|---|---|---|
| A delivered reading is what the meter sent, and is labelled truly. Nothing unverified moves a counter | promises 1 | Runs: the audit, on every reading |
| Under 0.001 wrong readings a year, also after splits | risk | No run can show it. Arithmetic, and `TestSplitsGiveAClusterAtMostTheOpeningsOfTheFundedShards` |
| An acknowledged report survives any node's crash, pause, restart or bad disk, and a power cut of all | promises 2 | Runs: a verdict for each, and every node's feeds read afresh |
| A node with an old or empty disk catches up before it votes or answers; a mark left on another machine does not count | replication | Runs: single, returns, upgrade, five, splits, growth, random |
| A damaged feed serves nothing wrong, and is mended | replication | Runs: network |
| A reading is kept until every consumer has confirmed it, and a wrong time of day shortens no history | promises 2 | Runs: a consumer that confirms nothing; single |
| Kept frames are delivered once, through late and overlapping imports, removals and splits | promises 2, meters | Runs: the stories and the clerks. **This failed, and was mended** |
| Each meter, session and counter has at most one reading, at one offset on every replica. An unused counter stays open | promises 3 | Runs: the audit and the stories |
| Cursors give each reading once. A subscription sends nothing twice, and lists what it may have lost | api | Runs: readers that fail over, and a subscriber that crashes |
| Consumers that stop reading hold bounded memory, and lose nothing, though their shards split meanwhile | api | Runs: single |
| PostgreSQL and Kafka get each reading once, and MQTT once or in doubt, also through a split | forward | Runs: single |
| The network server gets every frame and no other | forward, station | Runs: the mock server |
| A verdict comes within 10 s, no damaged copy is given up before 4 s, and a majority serves | promises 4 | Runs: the audit, and no shard may be silent for 10 s |
| A node that returns counts at once, however long it was away | promises 4, replication | Runs: returns, absence |
| A replica with a gap loses nothing, even if the leader then loses its disk | replication | Runs: gaps |
| A slow disk keeps the deadline, beside a dead node and before a power cut; a replica votes while it loads | replication | Runs: power |
| A report is acknowledged, or refused with a reason and a time to retry; overload costs little throughput, and causes no election | promises 4, overload | Runs: every refusal, and overload. That whole transmissions are refused: `TestALastingOverloadIsRefusedByLotsAlone` |
| Enclosed heartbeats delay no failover | architecture | Runs: every single fault, against the 10 s. The 1.5 s: `TestFailover` |
| A split keeps all four promises, through a node's crash, pause, old disk or empty disk, and a reboot of all | splitting, replication | Runs: splits, growth, upgrade, random |
| Consumers read a parent to its end before its children | splitting, api | Runs: the audit, for every reader |
| A split is refused before the upgrade is final, and while an earlier reader is at work. That reader then stops with an error, and misses nothing once upgraded | splitting | Runs: upgrade |
| Nodes are added, drained and rebuilt elsewhere online | operations | Runs: five, growth |
| Nodes upgrade one at a time, and can go back until the upgrade is final. Earlier agents, forwarders and readers go on | upgrade | Runs: upgrade, random |
| No node gives an erased meter's readings, and none withholds another's | meters | Runs: all but single, upgrade and overload, on every node at the end |
| An erased meter's bytes leave the disks within days | meters | `TestAnErasedMetersBytesLeaveEveryDiskInTime`, on a simulated clock |
| Data of every earlier release opens whole | formats | `test/formats` |

## Method

    REWEAVE_FAULTS_SEED=N faults.test -test.v -cluster DIR -for 320s -rate 2000 -stations 250 -program ./reweave -excuses FILE

Each run has a new cluster on virtual machines, and a load machine of its own. Eight ran side by side on shared hosts. The nodes have 2 cores, and the load is a storm of about 8,000 reports a second from 40,000 meters,
with 100 meters' stories at a time, five clerks, four real agents and a forwarder. In `power` and `heavy absence` it is 19,000, on nodes of 3 cores. That is far below Fernmoor's load and fleet.

The recorder gained three things first. Its watch on silent shards goes on into their children. It erases about 100 meters in a run, and checks each node for exactly those gaps. And it upgrades its forwarder once an upgrade is final.

The timetables and their excused periods were fixed beforehand. An excuse covers only a time with no majority, or under an exception of promise 4, and the deadline runs again from its end.
`network`, `returns`, `power` and `five` follow [the last check's](fourth-release-check.md#method), though the script that plays them was written anew. The others are new or have changed.
A fault "in a split" strikes within milliseconds of the node's logging that it has sealed a shard.

| timetable | faults, at seconds from about the nodes' first start |
|---|---|
| single | As before, and at 106 all 12 shards split, while 45 consumers have stopped reading and the three forwarders are being killed |
| upgrade | From d50e014, whose agents stay, and whose `tail` reads throughout. Forward, back and forward as before, and final at 233. A split must be refused at 210, and at 250 for that `tail`. At 258 the 48 shards split, with a kill in it. The old `tail` must then fail, and the new one, from its cursors, must complete the feed with no repeat. An empty disk, a pause, and a reboot of all (excused for 2 s) |
| splits | Three shards become 56, in five rounds. In them: 35 a kill for 12 s; 80 a pause of 12 s; 125 a disk from before any split; 190 an empty disk; 260 a reboot of all (excused for 8 s). At 305 that old disk again |
| growth | Three nodes and 12 shards become six and 48. 25 a node is added; 60 a split, with a kill in it; 105 and 125 two more nodes, beside a pause; 175 a split, in which a new node gets its disk from before the first; 245 a drain, beside a kill; 300 an empty disk |
| absence | A node is away for 180 s, and returns as another is killed. Nothing is excused. In `cut absence` it is cut off instead |
| gaps | C is away for 100 s, and returns as B is killed. 3.5 s later A loses its disk, and B returns. Then the same, but it is C that is killed. Each time the 0.5 s with one node up is excused |
| random | Faults drawn from the seed pile up, as before, and lateness is excused. Either all shards split every 37 s, just as the faults begin, or nodes swap releases until the upgrade is made final |
| overload | `TestOverload`, at three times the capacity, with 2M meters. Each node has a third of one core |

## Runs

The silence is the longest time in which some shard delivered nothing, less any excused period. Runs had 2.1M to 6.7M reports.

| commit | timetable | seed | silence, s | result |
|---|---|---|---|---|
| aa3b30f | single | 618820686 | 2.4 | **Failed**, through a fault of the recorder |
| | network | 3280639692 | 3.2 | Passed |
| | returns | 3325104813 | 2.5 | Passed |
| | power | 3075728269 | 3.8 | Passed |
| | upgrade | 3391073382 | 5.2 | Passed |
| | five | 3638026797 | 4.2 | Passed |
| | splits | 1833217786 | 5.9 | **Failed**: 3,117 clean frames were not delivered |
| | growth | 414871642 | 1.6 | **Failed**: 29 were not |
| 22fdfc6 | absence | 3006023614 | 2.6 | Passed; the slowest verdict took 6.3 s |
| | heavy absence | 1393584466 | 2.3 | Passed; 6.1 s |
| | cut absence | 1751077748 | 1.1 | Passed; 5.5 s |
| | gaps | 4029759 | 6.3 | Passed |
| | random, with splits, on three nodes | 3357804399 | | **Failed**: 294 were not delivered |
| | random, with splits, on five nodes | 2550933135 | | **Failed**: 343 were not |
| | random, with an upgrade | 2372890682 | | Passed |
| | overload | 3737924877 | | Passed: 47,000 reports a second were acknowledged, against a best of 56,000 |
| 09e6d40 | single | 532873381 | 8.7 | Passed. The load machine itself stood still for 8.6 s of that |
| | network | 2303268042 | 3.8 | Passed |
| | returns | 1991807170 | 3.7 | Passed |
| | power | 1974480541 | 2.8 | Passed |
| | upgrade | 1823230701 | 3.5 | Passed. The two releases' `tail` together gave each of 821,281 readings once |
| | five | 1850525524 | 3.9 | Passed |
| | splits | 2827413703 | 6.3 | Passed |
| | growth | 1792310301 | 2.9 | Passed |
| | absence | 2240660011 | 2.8 | Passed; the slowest verdict took 6.8 s |
| | heavy absence | 988232850 | 3.1 | Passed; 6.2 s |
| | cut absence | 3133726859 | 1.1 | Passed; 5.3 s |
| | gaps | 3264865667 | 4.9 | Passed; 9.4 s |
| | random, with splits, on three nodes | 498841103 | | Passed, and 3 shards became 48 |
| | random, with splits, on five nodes | 1623673295 | | The same |
| | random, with an upgrade | 2408018713 | | Passed |
| | overload | 3060106747 | | Passed: 66,000 against 54,000 |

In both runs of `single`, PostgreSQL and Kafka got each of over a million readings once, and so did MQTT with its replay. Before the split, the node with 45 idle consumers peaked at about 270 MB above the other two, with `GOGC=25`.
After the power cuts, the longest silence was 3.8 s, where the last check had 9.8 s.

## What failed

**After two splits a shard turned clean `plain` frames away.** A meter that had long been silent got `unconfirmed` where the manual says `clean`. After three, kept frames stayed undelivered although their keys had come, and were still so two minutes after the load had ended.
All 555 missing frames in the evidence that was read were `plain`, and none was missing in a cluster that had split only once.

A split halved each of the [risk budget's buckets](../plain-risk.md#the-buckets), so as to add no risk. But a guess must leave a reserve in its bucket, of up to nine tenths of the 640 trials that a *new* shard has, and a grandchild had 160.
Those buckets are replicated and refill slowly: with 48 shards, the one for imported meters earns 160 trials in five months. The frames would have expired after 72 hours.
The simulation seldom splits a child, and excuses a frame that waits for a second one, so it could not see this.

| mend | risk that splits add | judgement |
|---|---|---|
| Each child gets a new shard's opening balance | 9 × 10⁻⁷ a split, without limit | The first year's bound of 0.001 has room for about 55 shards |
| Reserves are halved with the balance | None | By arithmetic, a shard that began as one of 3 and is now one of 96 has 20 trials, and cannot stake the 8 of a crowded address |
| **Children are topped up until the cluster has had 48 openings, and reserves are halved from there on** | Up to that of a cluster made with 48 shards, which the bound already counts | Built, in bdf321f. `TestADescendantBelievesWhatANewShardDoes` fails without it |

**`single` failed because its idle consumers, when they woke, read children before their parents.** They took the shards in a map's order, which did no harm before splits, and the audit rightly called that `out_of_order`. They now go by number. Nothing else failed in that run.

| also seen | |
|---|---|
| Promise 4 has narrower exceptions than its two | The page on replication had them, and the page of promises did not: a split in which one node restarts and another is lost; a replica that is lost with its gap open; and a long absence before an upgrade is final, or during a split. That page now names them. No run staged the first or the last |
| In the first run of `gaps`, a shard delivered nothing for 10.4 s in all, and a verdict took 14.6 s | Two nodes were lost 3.5 s apart, and the deadline ran again from the second loss, when there was no majority for 0.5 s |
| After a split, `status` of d50e014 calls a sound cluster unavailable | It takes the number of shards from the length of a list. The manual says to upgrade programs before a split, and that one only misreports |
| A node hung up on the recorder's last reading of its feeds, in `splits` | That opens about 220 streams at once, and the node's budget for waiting batches overflowed. The recorder went on from its cursors |
| Acknowledgements have no deadline | One waited 81 s in `overload`, and up to 23 s around excused periods |

## Tests that their authors changed

The changes from 90a6546 to 09e6d40 were read for the fault tests, the audit and both simulations, and so were some other tests that nobody had checked.

| change | judgement |
|---|---|
| The fault tests keep 48 shards where they used the default, and leave sealed shards out of "every shard delivers" | As strict. No limit, timing or workload changed |
| The audit passes over an erased record | Weaker for the fault tests, where nothing was erased: a replica could have withheld a reading unseen. **Every fault test now requires, when it reads a node afresh, that just the erased meters' readings are withheld.** Verdicts are checked so only in the simulation |
| `TestAFleetMovesToFullAndBackAndLosesNothing` ignored every repeat of a frame (50d433e) | Weaker than it needed to be, since a forwarder that sent each frame twice would have passed. **It now passes over only a datagram that comes again under the same token** |
| Stored clusters at both levels, and two fault tests run both ways (bc030b6) | Stricter throughout |
| The simulation excuses only as many missing verdicts as were rightly gone | Stricter. It used to excuse any number |
| It has no deadline for a report that may have been sent twice, if any verdict has since gone unread; and it owes no frame that was heard before its meter's erasure | Both are needed for erasures. The first is wider than it need be, since the unread verdict may be another shard's. It excuses only lateness |
| Frames that were sent before their keys have no deadline in the tenth of runs with little room for kept frames | **Weaker.** It was widened twice, each time after a seed failed. Such frames are still owed, the other runs still time them, and so do the recorder's stories. Left so |
| The wait for the last verdicts grows with the stations' backlog, and the wait for the last readings ends after 60 s without progress instead of 60 s in all | **Longer.** Each verdict's own 10 s stands, and nothing more is excused as lost. Left so |
| Far searches run at full length in 1% of runs instead of 3%; disks are larger in runs that split | Less of the first, to save time. The second is what the command requires |
| In the replicas' simulation a disk stays bad until its gap is filled, and a storm has at most 500 aimed strikes | The first is the guarantee's own wording. The second ends runs that never ended |
| A test of a slow replay with the best log was replaced | Stricter |
| A lone frame in a changed profile is now delivered, where a test had required a second one | The behaviour changed on purpose. The old steps still run, with an empty budget |
| `TestNoGroupOfARestoredDiskCountsAsCurrent` stops a node earlier, after it failed on a busy machine (fea2d0b) | As strict. It passes 5 of 5, and fails 2 of 2 with the node's check of marks taken out |
| The overload controller's model tests changed with its rules | Read only in outline. `TestOverload` is unchanged |

## What this check leaves out

Fernmoor's load and fleet, and so the pause of a large shard's split. Full disks, long round trips, vouching, accepted loss, backups, and anything that takes hours. [The page on testing](../../test/README.md#what-checks-each-promise) names the tests that cover them.
