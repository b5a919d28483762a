# Checking the fourth release from what its clients saw

This check was made from the design and the docs, by a checker who wrote none of the product. The server's source was read only to explain a failure.
Every run is listed, and each drew a new seed. No limit, timetable or workload was eased after a failure.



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

