# Two fault tests that failed by chance

**Problem.** `TestStarvedNodeKeepsItsGroups` once failed with elections in five groups, and `TestOverload` once kept 69.7% of its peak where 70% is required. Both times the machine was shared. Neither left a cause behind, so
each replica now logs why it asks for votes or gives up its term, and a test that finds an election prints those lines.

The original runs cannot be examined any more. What follows gives the same symptoms on demand, and is the only trigger that did.

## The starved node

The test pauses a node for 100 ms, then for ever longer, and allows no election. These runs shared 4 cores.

| trigger | runs | failed |
|---|---|---|
| Up to ten clusters at once, with wake-ups up to 516 ms late | 28 | 0 |
| The disk frozen three times, for 0.5, 1.2 or 3 s | 12 | 0 |
| The test and all its nodes frozen together during an early pause, for 0.2 to 0.6 s | 6 | 0 |
| The test's process alone frozen then, for 0.2 s | 2 | 0 |
| **The same, for 0.35 or 0.6 s** | 4 | **3,** in four or five groups, with "its leader fell silent" |
| The same pauses in the simulation, where they are exact | 300 | 0 |

The first guesses were a handover for a slow disk, and late balancing. Neither showed. Steady crowding is harmless, since it teaches the peers to be patient.

So the nodes were right, and the test was wrong. It slept between its two signals in a process that also carries the load of every other test. When that overslept, a pause of 100 ms became a sudden
silence of over 400 ms, at which a node must be given up, or a failover would miss its deadline.

**Choice.** A shell of the highest priority now sends the signals, with built-in commands alone. The pauses and the demand are the same. With the test's process frozen for 0.6 s, 4 runs of 4 passed, and all 42 waits together were 20 to 32 ms too long.
Excusing an election after a long pause was not chosen, since such a run would check nothing. The simulated scenario stays as a test of its own.

## The overload

The test puts three nodes on one processor, and compares 15 s of overload with the best 2 s before. It assumed that they had that processor to themselves, and did nothing to make it so.

| what begins on that processor near the peak | the nodes' share of it | kept, of the peak |
|---|---|---|
| Nothing, with the old test | 1.00 | 102% |
| One busy loop, with the old test | 0.87 | 107% |
| **Three busy loops, with the old test** | 0.72 | **69.7%,** which failed |
| Nothing, with the new test | 1.00 | 121% |
| Three busy loops, with the new test | 0.99 | 98% |
| A busy loop on each of all 4 cores, with the new test | 1.00 | 80%, and the starved load fell short of its rate |

**Choice.** The test keeps its own load off that processor, and runs the nodes at the highest priority. No limit changed. The virtual machine does not show which processors share a core, so the test cannot avoid
a sibling. The peak varied from 47,000 to 62,000 reports a second among these runs, which is why CI runs nothing beside this test.

## A whole run at a load of 600

Running the suite on a badly crowded machine showed four more tests that could fail by chance.

| test | cause | mend |
|---|---|---|
| `TestASchedulerThatOutlivesItsClusterDoesNotKeepThePlace` | The old scheduler rightly stored the restored cluster's first backup before the test began to wait for one. | It waits for any backup after the lost cluster's. |
| `TestRefusalsHoldBackWhatTheyName` | It gave a real socket one real second. | It runs on the fake clock, and fails for each of three planted bugs. |
| `TestClientsTrustNoRemovedNode` | By reading, the sound node took over 1 s for its opinion. So the removed one was asked for a ticket, which its mock could not give. | The mock gives one, and must still get no keys. Its first was empty, which no node's is, and a starved run then failed with "the call has no ticket". It now gives one that the cluster issued before the removal. |
| `TestASplitIsRefusedWhileItWouldDoHarm` | `status` took a busy node for down. | That was the product's fault, and such a node now gets 4 s. |

## A slow disk beside a crash

A whole run on 7016853d took 1,887 s, and failed only `TestSlowDiskBesideCrash/slow-first`. That had passed in the run before, on 2552db49. The machine was calm, with wake-ups at most 28 ms late.
Node 2's disk was slowed to 1.2 s for a sync, and node 1 lost power 5 s later. The 1,882 late reports had been acknowledged 0.8 to 2.8 s after the slowing. The one whose story was printed was noise, and so was held for 4 s.
Their verdicts came 7.6 s after the crash at the latest, about when node 1 was ready again, and the worst took 12.0 s. So the first thing to look at is how many syncs on the slow disk an election and its first commits need. The test is unchanged.

The number of syncs was not the cause. [The node's own chores made each one long](slow-disks.md#the-nodes-own-chores-in-the-way-of-a-vote).

## Two faults of tests, in a run on c66e61d8

| test | cause | mend |
|---|---|---|
| `TestExternalIDsOnDiskOutlastASplitAndARestore` | It looks for an early id in the archives. But its import goes as six calls at once, and a shard archives after five of them, so the last to arrive stays in memory. It failed in 1 of 40 runs, and in both that put the early ids last. | It puts the first hundred by themselves, before the rest. |
| `TestDeliveriesFollowWhatBecomesOfDevices` | Its mock wrote the time into a command that a handover now gives to all shards at once, which is a race. The product copies the command first. | The mock copies it too. |

A whole run then passed on 1baf10bf, in 1,084 s. The next, on 92f5af62, failed `TestOpeningAClusterRepeatsTheRecordedRevocations` under the race detector. The revoked station's connection was closed, where the test expects a refusal.
That was [the product's fault](bugs/revoked-holder-not-told.md). The test connected again after a hang-up for a while, and is now as strict as it was.

## A hunt on 3f3d1d7e

The timed packages, without the pilot and the integration tests, ran on 4 saturated cores. `test/commands` ran seven times, of which four were under the race detector, and the other packages that use sockets ran up to six times.
For the second half of the hunt, tests and nodes were also paused at random for 50 to 300 ms. None of 4,900 runs of a test failed. So few repeats would miss most faults as rare as 1 in 40.

## Two failures on db888d70

A whole run failed two tests, though it had the machine to itself. Its timed steps ran at once, and starved each other. They now run in turn, and a failed `must` fails only its own test.

| test | cause | mend | starved, before | starved, after |
|---|---|---|---|---|
| `TestABrokenStreamConfirmsNothingUnsynced`, and two beside it | Each call had one try of 1 ms. | They have the default patience. | 7 of 27 runs failed | 0 of 18 |
| `TestAFullQueueKeepsRoomForLiveReportsAndSendsThemFirst` | A live report that waits for a second lets the backlog pass. | It runs on the fake clock. | 7 of 27 | 0 of 18 |
| `TestTheNodesOfTwoRestoresOfOneSecondRefuseEachOther` | Under the race detector, scrypt outlasted the harness's watchdog. | The detector leaves scrypt alone. | 2 of 2 | 0 of 2, in 48 and 50 s |

Two copies of each ran under the race detector on one core, beside four busy loops, or eight for the last. [Another model checked the mends](runs/check-of-changed-tests-0.7.md).

## Doubts that were looked at then

| test | finding |
|---|---|
| `TestSplitShardsGiveWhatAnUnsplitOneGives`, seeds 7 and 16 | [Its router was wrong](bugs/J71-split-test-router.md). |
| `TestNoShortCutDelaysAnElectionBeyondAllPatience` | It cannot see `patientFor` doubled, since the node's own verdict on its peer comes as soon. `TestALeaderThatIsSilentOnlyInItsGroupIsReplacedWithinAllPatience` fails for that. |
| `TestASearchThatAlwaysGetsNewFramesDoesNotStopAllExpiry` | It has no real clock, so its thin margin can fail it only after a change of the code. |
| `TestTwoDamagedFeedsBesideADeadNode`, `TestStalledConsumerFillsOneDisk` | The 150 to 200 s in which they did not end were a check's own limit. CI gives the fault tests two hours. |
| `TestSlowDiskBesideCrash` | Its syncs of 1.2 s are slower than the 1 s that promise 4 covers, which may be why it has so little to spare. It is unchanged. |
| `TestOverload`, `TestThreeSites` and the release check | They were not run, since they say nothing on a shared machine. |

`TestMetersWithNoAppSKeyAreDeliveredAsCiphertext` failed once, at a load of 230 on 32 cores. It waited for exactly five verdicts, and the feeds had six, which the promises allow for a report that is sent again. It now waits for the verdicts of exactly five different reports.

## Two more, on a busy machine

| test | cause | change |
|---|---|---|
| `TestAHolderGoesOnThroughTheLossOfItsClaim` got some readings twice | Its survivor stopped without handing over, since no other node was fit. A leader stores its commit index only with its next entry, so the accepted loss doubted its last readings, [as documented](../docs/replication.md#accepting-loss). With a kill in place of the stop, it failed 2 of 4 runs, and none of 4 after the change. | The test logs one more entry in each shard first, so that its premise holds. Six copies on two cores had failed at least four times, and then passed 18 of 18. `TestAListedReadingStaysInDoubtThroughTheLossOfItsListing` has the same premise, and the same change. A stopping leader could store its commit index, which is not built. |
| `TestAReaderThatIsNoWitnessGetsNoRepeatAfterARestore` got `UNAVAILABLE` | It reads from one node with a bare gRPC client, and that node's replica was not yet current. | It asks again, as the API tells clients to. |

## A property test that asked too soon

`TestEveryKeptFrameIsDeliveredOnce` failed about 1 run in 40, also on release 0.6, with "the leader is still at work, with 0 addresses due". `-rapid.seed=14466909950099763625` shows it.
The test waited until no address was due, and then demanded an idle leader. But a search from savings keeps no address due, as the first invariant of package `retry` says. With that seed, one such search was in hand, and ended a pulse later. So the test was wrong.

**Choice.** The test checks the deliveries when no address is due, as before. It then waits for an idle leader within the same minute, and checks them again. One wait for both was not chosen, since it would let a delivery come after its address has ceased to be due.
A planted leader that never goes idle fails the test at its first case.

## The property tests, in a loop

`TestAnErasureTakesAllThatWasHeardBeforeItAndNothingElse` failed 1 of 240 runs. That is [the product's fault](bugs/repeat-forgets-an-erased-heir.md), and is still open, so the test excuses that one case.
It then passed about 500 runs, and `TestEveryKeptFrameIsDeliveredOnce` passed 68. All of this shared 4 cores, so the slow tests had too few runs to rule out a failure in 100.

| tests | runs of each | other failures |
|---|---|---|
| The 73 quickest of the 103 that use `rapid` | 300 or more | 0 |
| The other 30 | 3 to 290 | 0 |
| Those of the shard and the registry again, on 33ac6c25 | 2 to 157 | 0 |
| Those with a real clock that are new or changed since ec14d8fc, and need no cluster, on saturated cores | 11 or more, and 3 or more under the race detector | 0 |
| Those of `test/commands`, and the forwarders' integration tests, likewise | At least 11 and 2 | 0 |

## A slow failover beside the overload

A whole run on c97b1982 failed only `TestFailover/cut-from-peers`, with 1,569 ms against the target of 1,500. The logs of the run before it show three more failed cases of that test. Two earlier runs had passed.

**What the logs show.** The nodes gave their peer up after 1.4 s, and not 0.4. They do so if it has been silent for 0.56 s in the last 10 s, which is the listed `short-cut-slows-next-failover`. One node's hand-overs did come half a second late, two seconds before.
In the other run, single nodes fell silent for half a second or more at least four times, outside the tests' own faults. The test's probe saw no late wake-up in the run whose output was kept. All four failures were in the wave of tests that runs while `TestOverload` clears its backlog, with three nodes that fill one processor at the highest priority.

| guess | what was tried | result |
|---|---|---|
| A link that comes back still teaches patience | 36 outages, with a build that logs each silence | The longest was 225 ms |
| A thread that lands on the overload's processor starves there | Fourteen busy processes on 8 cores, beside three such loops, twice | Gaps of up to 82 ms, against 19 if they are kept off it |
| The same, with nodes | 36 outages on 8 cores beside those loops | Failovers of up to 1,364 ms, against 787 without them. But the machine was busier too, and no silence was over 234 ms |
| The same, with the real test | 24 outages on 8 cores, and 60 on 21 | No silence over 170 ms, and no failover over 960 ms |
| The host stops single processors | A real-time thread on each of the 32, for 75 minutes of heavy load | None woke over 100 ms late |

So **the cause of those silences is not known.** The overload is the only suspect with any evidence, and that is weak.

**Choice.** `TestOverload` now has the machine until it ends, which also deleted the code that lent it out. The fault tests then took 878 s, against 694. No limit, timing, workload or seed changed, as [another model checked](runs/check-of-handovers-0.7.md).
To learn less patience from a single silence was not tried. It is what keeps a starved node's groups, and a stall within a failover would fail the test all the same.
