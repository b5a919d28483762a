# Checking the fourth release from what its clients saw

This check was made from the design and the docs, by a checker who wrote none of the product. The server's source was read only to explain a failure.
Every run is listed, and each drew a new seed. No limit, timetable or workload was eased after a failure.

**In 38 runs no reading was wrong, doubled or lost, and no node crashed. Six runs broke promise 4,** in three ways. Two of those have been mended, and then passed with little to spare.
**The third remains:** when a node that has been away for three minutes returns as another is lost, verdicts took up to 29 s. The manual now states that as an exception, but the design's promise has no such exception. (It was [mended afterwards](../gaps-in-a-log.md).)


## The promises, and what checks each

"Runs" are the recorded runs on separate machines, [below](#method). "By hand" is a [trial as a user](#trials-as-a-user). A test's name means that only its authors' test checks the promise.

| promise | where | checked by |
|---|---|---|
| A delivered reading is what the meter sent, and is labelled `clean` or `recovered` truly | promises 1 | Runs: the audit, on every reading |
| Nothing unverified moves a counter | promises 1 | Runs: no later clean frame is refused; `TestDamagedCounter` |
| Under 0.001 wrong readings a year, whatever stations send | risk | No run can show it. Arithmetic, and `TestRiskStaysUnderTheCapWhateverStationsSend` |
| A wrong AppSKey is visible and repairable; a mixed pair of keys is not used | meters, sync | By hand |
| A relay's frame is decrypted with the network key, and is no reading | meters | Its authors' tests |
| An acknowledged report survives any node's crash, pause, restart or bad disk, and a power cut of all | promises 2, replication | Runs: a verdict for each, and every node's feeds read afresh |
| A node with an old or empty disk catches up before it votes or answers; a mark left on another machine does not count | replication | Runs: single, returns, upgrade, five, with a reader on each node |
| A damaged feed serves nothing wrong, and is mended | replication | Runs: network |
| A reading is kept until every consumer has confirmed it; an offset is never skipped | promises 2 | Runs: a consumer that confirms nothing; `TestRetention` for deletion |
| A wrong time of day shortens no history, and no promise depends on it | promises | Runs: single, in which every verdict must still be there at the end |
| History is served no longer than `--history` | promises 2 | Its authors' tests |
| Kept frames are delivered once, through late and overlapping imports, removals and corrected EUIs | promises 2, meters | Runs: the stories and the clerks. The 72 hours only in simulation |
| Each meter, session and counter has at most one reading, at one offset on every replica | promises 3 | Runs: the audit |
| An unused counter stays open, and a reused one gives `counter_reset` | promises 3 | Runs: the stories. The table's limits only in simulation |
| A meter may change its profile with no import | profiles | Runs: a clerk. By hand, with damage |
| Cursors give each reading once | api | Runs: readers that fail over |
| A subscription sends nothing twice, and lists what it may have lost | api | Runs: two subscribers, one of which crashes |
| Consumers that stop reading hold at most 256 MB, and lose nothing | api | Runs: single |
| PostgreSQL and Kafka get each reading once; MQTT once or in doubt, and a replay completes it | forward | Runs: single |
| MQTT's catching up loses nothing at Mosquitto's default queue | forward | By hand |
| The network server gets every frame and no other, through agents' restarts | forward, station | Runs: the mock server |
| A verdict comes within 10 s, and no damaged copy is given up before 4 s | promises 4 | Runs: the audit |
| A majority serves, also when a node returns as another is lost; service resumes by itself | promises 4, replication | Runs: no shard may be silent for 10 s |
| A slow disk keeps the deadline, beside a dead node and before a power cut | replication | Runs: power |
| A report is acknowledged, or refused with a reason and a time to retry | promises 4, overload | Runs: every refusal. Overload and full disks: `TestOverload`, `TestAllDisksFull` |
| Round trips of 400 ms keep the deadline | promises 4 | `TestLongRoundTrips` |
| A group that waits is named by `status`, and vouching loses nothing | replication | Runs: returns, for the first; `TestVouchAfterAPowerCut` and its neighbours |
| A silent node's replicas are rebuilt elsewhere, and nodes are drained online | operations | Runs: five; `TestEveryNodeReplaced` |
| Nodes upgrade one at a time and can go back until the upgrade is final; old agents and forwarders go on | upgrade | Runs: upgrade. By hand |
| Data of every earlier release opens whole | formats | `test/formats`, at both levels |
| `status` and the alerts notice silence and missing stations, also after restarts | monitoring | By hand, to the metric. The rules: `promtool` |
| A rotation of the authority cuts nobody off unless it is forced | security | By hand |
| Roles, revocation, bad input, the admin log, and keys that stay off disks and out of logs | security | `TestBadInput`, `test/commands` |
| A restore repeats no reading in PostgreSQL or Kafka; offsets jump after a loss | backup, api | `test/commands`, the simulation, and [the third check](third-release-check.md#restore-and-accepted-loss) |
| An agent keeps unacknowledged reports through its restart, a kill and a full spool | station | Runs, for restarts. Its authors' tests for the rest |
| `report` and `pilot` give true figures | report, pilot | Their authors' tests |
| The shares recovered, speeds and sizes | recovery, performance | `benchmarks/`, and not this check |

## Method

    REWEAVE_FAULTS_SEED=N faults.test -test.v -cluster DIR -for 320s -rate 2000 -stations 250 -program ./reweave -excuses FILE

Each run has a new cluster on AMD EPYC virtual machines, and a load machine of its own. Six ran side by side on shared hosts. The nodes have 2 cores, and the load is a storm of about 7,000 reports a second,
with 100 meters' stories at a time, four real agents and a forwarder. In `single` it is 9,000. In `power` it is 17,000, on nodes of 3 cores. That is far below Fernmoor's load, on smaller machines.

Reading the recorder showed four gaps, which were closed before the first run:

- **A shard that refused everything would have passed,** since the audit times only acknowledged reports. No shard may now be silent for 10 s outside the excused periods.
- **Its stories import one meter at a time.** Five clerks now import dense fleets late in overlapping calls, undo and repeat imports, correct EUIs, remove meters that are sending, and change firmware unannounced.
- **Verdicts were read from the oldest that a node had,** so erased history went unseen. They are now read from offset 0.
- **No consumer stopped reading.** `-idlers` adds them.

The recorder still does not see a node crash, or stay away at the end. The script that plays the faults watches for both.

The timetables and their excused periods were fixed beforehand. An excuse covers only a time with no majority, or under an exception of promise 4, and ends when the last node is started or the network is mended.
The seed chooses which node plays which part, except in `single` and `power`.

| timetable | faults, at seconds from the nodes' first start |
|---|---|
| single | From about 60, 45 consumers stop reading. 118 a kill; 138 and 154 pauses of 6 and 15 s; 180 SIGTERM; 210 an old disk; 230 an empty one; 258 one clock 25 h ahead, a pause, 278 the other two, and a restart; 305 all set back; 318 a reboot. All forwarders, each ended about 24 times |
| network | For 10 to 20 s each: 30 a node is cut off from all; 52 from its peers; 74 deaf; 94 mute; 114 a cut link; 138 three ways (excused); 162 10% loss; 187 a cut link and a restart; 220 a pause and a cut (excused); 242 a one-way cut and a restart (excused for 3 s); 277 a flipped bit in each feed file; 292 all killed for 2 s (excused); 312 a node cannot hear clients |
| returns | 30 a node lives elsewhere behind a cut link, and returns to its old disk and marks while the only node that knows is down (excused for 24 s). 80 a node is away for 15 s, and returns as another is killed; 138 the same after 70 s; 248 the same after a cut of 20 s. 298 the first again, and the witness reboots too |
| power | 30 one node loses power; 55 all. From 80 one disk has 10 operations a second, and at 225 all lose power. 260 and 270 all again. From 295 a disk has 20, and at 310 another node loses power. Power cuts of all are excused up to the start |
| upgrade | From d50e014, whose agents and forwarder stay. 30 to 60 forward, a kill, 92 to 118 back, a pause, 150 to 200 forward with an old node wiped in between. 215 `finalize` must refuse while a node is down. 233 final, and a kill 0.4 s later. An empty disk, a pause, and a reboot of all (excused for 2 s) |
| five | Five nodes. A kill; a pause; 75 one is away for 90 s, so that its replicas are rebuilt, and returns rebooted; 195 two against three; 222 a drain, with another node killed in the middle; an empty disk; a reboot of all (excused for 3 s) |
| absence | A node is away for 180 s, and returns as another is killed. Nothing is excused |
| random | For 220 s, faults drawn from the seed pile up, and all are mended every 22 s: kills, reboots, pauses, cuts, one-way cuts and clock steps, and for one node empty disks, old disks and old marks. Lateness is excused throughout. With an upgrade, nodes also swap releases at random until it is made final |

## Runs

The silence is the longest time in which some shard delivered nothing, less any excused period. Runs had 1.5M to 7.1M reports. In every run of `single`, PostgreSQL and Kafka got each of over a million readings once,
and so did MQTT with its replay. The node with 45 idle consumers peaked at 220 to 290 MB above the other two, with `GOGC=25`.

| commit | timetable | seed | silence, s | result |
|---|---|---|---|---|
| c67c4db | single | 3647902001 | 4.9 | Passed |
| | network | 1938258002 | 4.5 | Passed |
| | returns | 849544211 | 6.6 | **Failed**: 91 verdicts took up to 10.8 s |
| | power | 3539111199 | **15.9** | **Failed**: 86,981 verdicts took up to 16.1 s |
| | upgrade | 4225227953 | 3.2 | Passed |
| | five | 3826559002 | 6.2 | Passed |
| 59b7be1 | Only the absence of 70 s, for a profile | 2464516319 | 4.8 | Passed; the slowest verdict took 8.4 s |
| | Only a reboot of all, for a profile | 2131136077 | 6.2 | Passed |
| 68349d5 | single | 652548118 | 5 | Passed |
| | network | 3200306891 | 5.9 | Passed |
| | returns | 2456836370 | 8.6 | **Failed**: 1,957 verdicts took up to 12.6 s |
| | power | 136050704 | **11.3** | **Failed**: 2,393 verdicts took up to 11.5 s |
| | upgrade | 1313235630 | 4.0 | Passed |
| | five | 3715609395 | 5.3 | Passed |
| 1a9dda8 | random, on three nodes | 3158463568, 1335391950, 2793248790 | | All passed |
| | random, on five nodes and with an upgrade | 2230579501, 2946487060 | | Both passed |
| | absence | 1955247236 | **11.7** | **Failed**: 1,880 verdicts took up to 15.7 s |
| 877983f | single | 2104768067 | 1.5 | Passed |
| | network | 734478341 | 6.7 | Passed |
| | returns | 4047416488 | 6.2 | Passed; after the 70 s a verdict took 9.4 s |
| | power | 1995560920 | 9.7 | Passed |
| | upgrade | 502932751 | 5.4 | Passed |
| | five | 2534649915 | 6.9 | Passed |
| 431ffca | random, on three nodes | 75236828, 4055782453, 179947721 | | All passed |
| | random, on five nodes and with an upgrade | 3961225077, 1160746083 | | Both passed |
| | absence | 282429571 | **25.3** | **Failed**: 4,013 verdicts took up to 29.1 s |
| 203f727 | single | 4178981379 | 6.7 | Passed |
| | network | 3682810389 | 6.2 | Passed |
| | returns | 1988877637 | 6.0 | Passed |
| | power | 720103305 | 9.8 | Passed. Having a slow starter hand over its groups (acb90ed) gained nothing that shows here |
| | upgrade | 503841992 | 4.9 | Passed |
| | five | 2558194606 | 4.4 | Passed |

After the first six runs the load was shortened by 15 s, and by 35 s in `power`. It still outlasts the last fault.

## What failed

**After a slow disk and a power cut, two sound nodes waited for the third to replay its log.** That node had 460 MB of log against the others' 250, and it applied all of that before it would vote.
In the first run its virtual machine also lost up to half of its CPU to its host, which might have explained it all. It did not: on a sound machine the replay took 11.4 CPU-seconds, and the nodes were ready after 10.8 s.
The bound on a slow disk's log had not held at 10 operations a second. Since 9d3a5cd a replica votes before it replays. The sound nodes were then ready in 4.6 s, but some shards stayed silent until 9.7 s.

**A node that returned after 70 s applied what it had missed before it acknowledged anything new.** With the other follower dead, every commit waited for it, for up to 8 s.
The same commit mended that. An absence of 15 s never failed.

**A longer absence still breaks promise 4.** The returning node has its vote, but it must fetch what it missed before the group can commit. The logs of the first such run were not kept.
In the second the leader had cut its log, which it keeps only for members heard from in the last 90 s, so the groups needed snapshots. They went one at a time, at about 0.5 s each, while the sender was half idle.
That was with 40,000 meters, so a large fleet will wait much longer. Nothing is lost, and service resumes by itself.

| also seen | |
|---|---|
| Acknowledgements have no deadline | Since the overload controller, nodes at 80% CPU refuse some reports with no fault at all, and one waited 25 s in `single`. Under unbroken random faults, one waited 233 s |
| In the cut of two nodes against three, every shard had a majority | Yet some acknowledgements waited for 15 s, which is longer than the cut lasted |
| A client that retried a refused stream filled the node's log | 850 lines a second. Reads are now logged only once they are accepted |

## Trials as a user

These ran on three nodes on one machine, with real agents, frames from the public encoder, and a mock of The Things Stack that was written for the purpose.

| trial | result |
|---|---|
| An ABP device's keys change one at a time: each first, with a new address too, and one alone on purpose | No garbage. `sync` names the device and fails, and the frames come right when the other key follows or the change is confirmed |
| A wrong AppSKey | `status` names the meter. The fingerprint matches `openssl`'s, the change is logged, and `meters correct` gives 5 of 5 while the feed stays as it was |
| A change of profile, in 16 directions, with two of four frames damaged | 4 of 4 each, and the network server got all 64 |
| The same after 40 or 100 unheard frames | At first 0 of 4. Now 3 of 4: the damaged frame that comes before the second clean one is lost |
| All traffic stops; one station of two stops; then the nodes restart or are killed | `status` and the metrics say so throughout |
| A rotation with the nodes or a station left behind, also when that station is off | It refuses, and names them |
| MQTT catches up on 29,280 readings | None lost, twice. With 6,000 live readings a second on a busy machine, Mosquitto dropped 125 of 59,000 in the first trial, and none in the second |
| An upgrade half done, undone, and made final; then the old program on its own and on an empty directory | As the manual says. `meters correct` at an old node said only "unknown method", and `status` left out one waiting fix. Both were mended |
| A relay's frame; `pilot --log` on a file that exists; the dwell limit; a counter that restarts; a partition made ahead, and then detached; a search of the disks for keys | All as the manual says |

In one trial a restarted node did not answer, and its log was not kept. The trial's ports were in the range of outgoing connections, so another program may have taken one. It did not recur in four more trials, or in 100 kills and starts.

**Not tried:** a broker that refuses Kafka's settings, ChirpStack's disabled devices, the rate limit and the wrong cluster in `sync`, Kubernetes, `meters erase`, and the alert rules in a running Prometheus.

## Tests that their authors changed

The rule is that a fault test's limits, timing, workload and seed stay, and that a wrong test is replaced by one as strict. The changes from d50e014 to 203f727 were read for the fault tests, the stored formats, the commands, both simulations, admission, the search, intake and `sync`.

| change | judgement |
|---|---|
| Five fault tests, and the replicas' tests, that wait for a demotion now set `--keep-vote 5s` | The old tests were wrong only in expecting it by default, and every step and limit stayed. But two of them assert what must hold with or without a demotion. **`TestSecondRestart` and `TestTwoDamagedFeedsBesideADeadNode` now run both ways** |
| The three staged tests of a demotion | Stricter: they run at 10 minutes, and two at 5 s as well |
| `TestUpgrade` | Rightly replaced, since an upgrade no longer becomes final by itself, and stricter. It lost its stored twins, which d50e014 cannot make; a shard's test still has them. It had kept allowances for the agents of 62d01fb. **Those are gone** |
| Stored clusters were compared only before the upgrade was final | Weaker. **They are now compared at both levels,** and so are their kept frames and archives |
| A stored answer took its fingerprint from the new answer | That asserted nothing. **It is now worked out from the key** |
| Kafka's record gains keys; a stored total is derived | As strict: the rest must match exactly |
| `TestARoundLeavesRoomForJoinsUnderARateLimit` allows 100 refusals, and one for a join | Its first form was wrong, since a round must try the limit again. The test is new, and the old code had 716. It does not time the joins |
| The simulation no longer required a dropped replica | Weaker. **Required again** |
| The simulation has 66 seeds by default instead of 100, and repeats 2 instead of 4 | Fewer, to save time, and each does about twice the work. Left so |
| It excuses more: verdicts that aged out unread, frames that wait for a second one, and `counter_reset` for a meter whose first counters it never saw | Each applies only to traffic that the old simulation did not have. The last is a verdict that can be untrue |
| Two new planted bugs went unnoticed, and were dropped | The consensus simulation catches the one in a mark, which was tried. No test that was tried catches a snapshot without kept frames, which a replica probably fetches by itself |
| A scenario of a witness's older mark gave way to another | It still passes. **Both now run** |
| The gauge's tests became the controller's | The mechanism is gone, and `TestOverload` is unchanged. The new tests' own limits were eased as the controller was tuned: a queue must drain at 79% of capacity, not 94% |
| `TestABusyNodePutsOffFullSearches` is gone with the ration that it tested | **What still holds of it is tested again** |
| A backup no longer holds confirmed readings; `lean` and `spread` are read as each other; a rotation renews its station; a receipt's delay counts from the last pulse | The behaviour changed on purpose, and the tests are as strict |
| The firmware may take 3,328 bytes instead of 2,816, and 1,664 instead of 1,536 | Eased, for the new profile |

## What this check leaves out

Fernmoor's load and fleet, overload, full disks, long round trips, vouching, accepted loss, restores, and anything that takes hours. The promises' table names the tests that cover them.
