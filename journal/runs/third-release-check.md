# Checking the third release from what its clients saw

This check was made from the design and the docs, in three rounds, by checkers who wrote none of the product. The server's source was read only to explain a failure.
Every run is listed. No limit, timetable or workload was eased after a failure. Each run drew a new seed, except for the repeats and one comparison, which the tables show.

**The last code checked, 4761672, passed [all 14 of its runs](#the-third-round):** every timetable but D4. Outside the excused periods its slowest verdict took 8.0 s, and 9.1 s once when the recorder was starved.
That is one run of each timetable, and two of `network`, so it cannot rule out a rare failure.

In 77 runs of a loaded cluster no reading was wrong or doubled, and no acknowledged report lacked its verdict. Ten runs failed, all on earlier code.

| round | up to | runs | failures |
|---|---|---|---|
| First | 69adc41 | 46 | Two late verdicts at 400 ms between nodes, two by a fault of the agent, and two by the limit of a 16-bit digest. All three causes were fixed. One mistake of the check |
| [Second](#the-second-round) | c6252d9 | 13 | Two with [verdicts up to 0.4 s late](#late-verdicts-after-two-power-cuts) after power cuts of all nodes. [Two causes](../starting-after-a-power-cut.md) were fixed, but the first of those runs is still unexplained. One mistake of the check |
| [Third](#the-third-round) | 4761672 | 18 | None |

The sections before the second round describe the first.

## Method

    REWEAVE_FAULTS_SEED=N faults.test -test.v -cluster DIR -for 330s -rate 5000 -program ./reweave -excuses FILE \
        [-postgres URL -mqtt ADDRESS] [-stalled 215s] [-earlier ./reweave-62d01fb]

Each run has a new cluster, on AMD EPYC virtual machines of 4 cores, and a load machine of its own. Five to thirteen clusters ran side by side on
shared hosts, and load machines stalled for up to 2.9 s, which counts against the product. The load is a storm of 17,000 reports a second from 600 stations,
with water and gas readings in `spread`. Beside it are about 10,000 meters' stories (late keys, rejoins, twins, reboots, backlogs, every profile and eight lengths),
four real agents that restart in turn, and a forwarder to a mock network server. Each node's feeds are followed apart, and read again at the end.

The audit had no record of three forwarders, so `test/faults/targets_test.go` is new. It forwards to PostgreSQL 15, Mosquitto 2.0 and franz-go's in-process Kafka,
ends each forwarder about 22 times with SIGKILL or SIGTERM, and runs a subscriber that crashes every few seconds and loses its last 200 ms. It then compares what each got with the audited feed.

Only periods with no majority, or under one of promise 4's two stated exceptions, were excused. They were fixed beforehand, and end when the nodes are
started, the network is mended or `cluster vouch` returns. A slowest verdict marked * includes such a period.

| timetable | faults |
|---|---|
| single | Kills, pauses of 6 and 15 s, SIGTERM, an empty disk and an old one (each with and without marks), damaged feeds. All forwarders |
| network | A node cut off from all, from its peers, and one way each way; a cut link; power loss, once with an empty disk; a slow disk; two power cuts of all, 2 s apart (B9); a three-way partition; 10% loss. All forwarders |
| overlap | A partition and a pause; a slow disk and a kill; a cut link and a power loss; loss on all and a power loss; a power cut and an old disk; a clock 5 h ahead and a pause; a one-way cut and two restarts. All forwarders |
| full | One disk filled to the last byte (B3), one held at its reserve for 3 minutes, then all three nearly full |
| D1 | Four pauses of 20 or 30 s with another node's restart, and three kills during another's restart |
| D2 | Four times, a disk at 10 operations a second for 30 s, and then another node's power loss |
| D3 | Round trips of 200 ms, with three pauses of 6 s; then 400 ms, with four |
| D5 | Eleven pauses; feed damage that overlaps a kill, three times; feeds damaged on two nodes while the third is killed (B5) |
| six | Six nodes lose power, and one returns empty after 70 s (B1). They lose it again, one never returns, and `cluster vouch` ends the wait (D6) |
| moves | Of six nodes, one is killed and two are drained and wiped. Those three then start, cut off from the rest (B2) |
| upgrade | From 62d01fb, a node at a time, among restarts, pauses and empty disks. Agents and forwarders stay at 62d01fb; the stories begin at the new level |
| old client | The same, played and audited by the suite of 62d01fb |
| Fernmoor | `sim run`: 27M `lean` water meters, `regional-storm`, 30,000 packets a second for 140 s; a kill, a pause and an empty disk |
| D4 | `sim run`: 24 nodes, 270M meters, 3.25M reports a second offered for 25 s by 16 load machines |

## Runs

The waits are the longest for an acknowledgement and for a verdict, in seconds. Full runs of the fault suite have 5.8M to 6.9M reports. Figures vary with the machines.

| commit | timetable | seed | waits | result |
|---|---|---|---|---|
| fad519e | single | 2631591590 | 3.8, 6.9 | Passed |
| | network | 1640705050 | 15.8, 19.2 * | Passed |
| | overlap | 2382706754 | 16.1, 17.8 * | **Failed**: the agent's frame |
| | full | 1175310892 | 24.5, 6.4 | Passed |
| | D1 | 4112171751 | 4.4, 7.1 | **Failed**: the agent's frame |
| | D2 | 3222431023 | 22.4, 7.7 | **Failed**: a digest |
| | D3 | 3691980773 | 49.8, **18.8** | **Failed**: 4,704 late verdicts |
| | 100 s at 400 ms with two pauses, to watch the sockets | 3169010953 | 15.6, 6.8 | Passed |
| | D4, of 81M reports | 552191 | 32.8, 7.0 | Passed, with no election. 1.4M a second were acknowledged |
| | D5 | 1019719374 | 4.8, 7.1 | Passed |
| | six | 4014095055 | 80.6, 79.7 * | Passed |
| | moves | 3723757293 | 3.2, 6.7 | Passed |
| | upgrade | 2656948000 | 1.1, 6.2 | Passed |
| | old client | 1083476464 | 1.0, 6.2 | Passed |
| | Fernmoor, of 12M reports | 908171 | 3.5, 5.8 | Passed; 92.2% recovered |
| 7bc2ce0 | overlap | 3886667107 | 16.6, 17.3 * | Passed |
| | full | 4170042241 | 25.7, 6.5 | Passed |
| | D5 | 2847803627 | 4.3, 7.6 | Passed |
| | moves | 1082598681 | 1.6, 5.9 | Passed |
| | old client | 2812398723 | 1.1, 6.2 | Passed |
| | Fernmoor | 908172 | | Never began: its start time was missed |
| | D3, by mistake at 200 ms throughout | 527757173, 824290643, 2977151672 | 6.4 to 14.8, 6.2 to 7.9 | All passed |
| | D3 | 3942562864, 1779613218 | 15.2 and 15.6, 7.8 and 7.9 | Both passed |
| | D3 | 2539754874 | 29.7, **12.5** | **Failed**: 1,698 late verdicts |
| ac6b53c | D3, by mistake at 200 ms throughout | 2197746158, 2293906938, 4279741605, 2139126237 | 4.5 to 6.5, 5.8 to 6.6 | All passed |
| | D3 | 2474519012, 2205156674, 910345293, 3016126314 | 10.5 to 14.3, 6.8 to 7.9 | All passed |
| | single | 992609654 | 38.4, **36.2** | **Failed**: the check's own mistake |
| | network | 3674378058 | 14.4, 16.9 * | Passed |
| | D1 | 2177944037 | 3.3, 7.0 | Passed |
| | D2 | 3720693098 | 21.2, 7.7 | Passed |
| | six | 3937367325 | 77.9, 80.4 * | Passed |
| | upgrade | 1673481713 | 1.1, 6.2 | Passed |
| 69adc41 | single | 2466121905 | 1.1, 6.0 | **Failed**: a digest |
| | overlap, with only the network server's forwarder | 3222549311 | 16.9, 17.1 * | Passed |
| | full | 4194758612 | 24.2, 7.7 | Passed |
| | D5 | 574984309 | 4.6, 7.4 | Passed |
| | moves | 1853356773 | 3.8, 7.7 | Passed |
| | Fernmoor, of 12M reports | 908173 | 3.8, 5.8 | Passed; 92.3% recovered |

## What failed

**Long round trips broke promise 4.** With 400 ms between nodes, a node that was paused for 6 s lost its connections. Each new one began in TCP's slow start,
and all 48 groups' backlogs went into it ahead of heartbeats. `ss` showed a full send buffer for 6 to 20 s, and one link fell silent and was dialled twice more.
Verdicts were late when the next pause came before the cluster had caught up. ac6b53c [bounds the backlog on a link](../slack.md#a-backlog-on-a-long-link). Two runs of four failed before it,
and none of four after. That is a small sample, and the margin to 8 s is 0.1 s.

**An agent passed a repaired profile's frame to the network server,** in two runs, once each. The frames had lengths other than 40 and began like a LoRaWAN
uplink. The agent had probably just restarted, and not yet learned the lengths. A server would drop such a frame for its MIC. b7ae76c fixed it, and no later run had one.

**A rebooted meter's new reading was called `clean`,** twice, where its counter had an older reading and the verdict should be `counter_reset`. The payloads' CRC-32C were `5ee19ec3` and `5ee09ec3`,
and `a492b4ca` and `136bb4ca`. A digest keeps the low 16 bits. The runs had about 48,000 such frames, so 0.7 were to be expected. Promise 3 then stated that limit.
Since 7a80fd0 a digest has [64 bits](../gaps-and-digests.md).

**The check's own mistake.** Its script restarted a node before the killed process had freed its ports. The node exited and stayed down, so a later kill left no majority,
which nothing had excused. The other node then came back empty. Service resumed, and nothing was lost. The script now waits for the port.

| also seen | |
|---|---|
| Acknowledgements have no deadline, and can be slow | Up to 22 s with a slow disk beside a dead node, and 14 s at 400 ms |
| After two power cuts, nodes were ready in 3 s | The oldest report then waited 2 to 4 s more; B9's 15 s did not recur |
| Eleven pauses of 4 s | The longest wait for an acknowledgement was 1.1 to 1.5 s |
| An old disk's return | Held some acknowledgements for 2 to 4 s |
| A Kafka forwarder stopped as it starts, with no majority | Exits with 1 and `interrupted`, with nothing lost |
| The index of senders was refilled 80 to 180 times in a run | At fad519e, for new fingerprints. Its cost was not measured |

## The promises, and what was checked

| promise | where | checked by |
|---|---|---|
| A reading is what the meter sent; nothing unverified moves a counter | promises 1 | The audit, in every run |
| An acknowledged report survives a crash, pause, bad disk, or a power cut of all | promises 2, replication | A verdict for each, and every node's feeds read afresh |
| An old or empty disk catches up before it answers; replicas agree at each offset | design 2, promises 3 | A reader on each node |
| Each meter, session and counter has at most one reading, across failover, re-import and removal | promises 3 | The audit, with the stories |
| An unused counter stays open; a reused one gives `counter_reset` | promises 3 | The stories |
| A verdict in 10 s, and no damaged copy given up before 4 s | promises 4 | The audit |
| Each report is acknowledged, or refused with a reason and a retry time; service resumes by itself | promises 4, api | The audit; full and D4 |
| A waiting group is named by `status`, and vouching loses nothing | replication, operations | six |
| Unconfirmed readings are kept; offsets are never skipped | promises 2, api | A consumer that confirms nothing, in every fault-suite run |
| Cursors give each reading once | api | Readers that fail over |
| A subscription sends nothing twice, and lists what it may have lost; a node's failure leaves no doubt | api | Two subscribers, one of which crashes |
| Late keys, profiles, lengths and counters release kept frames once; pending sessions; twins are refused | meters | The stories |
| PostgreSQL and Kafka get each reading exactly once | forward | Every row and record |
| MQTT gets each once or in doubt, and a replay is labelled and completes it | forward | Every message |
| The network server gets every frame and no other, through agents' restarts and outages | forward, station | The mock server |
| `/healthz` answers and `/readyz` fails on a full disk, or an empty node that waits | operations | full and moves (part of B10) |
| Nodes upgrade one at a time, and old clients and agents go on | changelog | upgrade and old client |
| Old data opens | changelog | On one machine: 52,810 readings and 177,167 verdicts stored by d3a9ffb read back byte for byte, with both releases' `tail` |
| The getting-started steps of 62d01fb work | changelog | On one machine, as written. Their MQTT step still waits for a subscriber, as it did then |

**Not checked here.** Most have tests of their authors' own, which [testing.md](../../docs/testing.md) lists.

- The risk of 0.001 wrong readings a year, which no run can show.
- Backup and restore, `accept-loss` and its eras, `cluster replace`, and removed or revoked nodes (B6). Roles, renewal, and the quota of consumers' names (B7).
- All that takes hours or days: 72 hours of kept frames, 24 of history and of old sessions, the freeing of sessions (B8). The limits on kept frames and on the table of gaps.
- A follower that resumes by trimming (B4). In `full` another program had taken the room, so the node rightly waited until that was given back. The rest of B10.
- An agent's SIGKILL, power loss, full spool or hanging disk; downlinks; radio fields and retransmissions at the network server; a real gateway, network server or Kafka.
- A crash of PostgreSQL or the broker, PgBouncer, two forwarders of one name, `--share`, MQTT's order, and the bound of 4,096 readings in doubt.
- The import's formats and errors, `sync`, metrics and alerts, and more than one slow disk.

## Tests that their authors changed

All changes since e0e434d to a limit, timing, workload or seed in `test/faults`, `internal/lab/simulation` and `internal/replica` were read, with some in `internal/core` and `internal/server`.

| change | judgement |
|---|---|
| `TestStalledConsumerFillsOneDisk` waits for the node to be unready and 15 s, where it waited for its demotion and 10 s | As strict. Demotion was only the way into the state, and the audit's limits are the same. Its fleet is three times as large again. But a status call that times out also ends that wait, and the test does not assert that the node keeps its vote |
| The simulation rots a disk after the node has stopped, not before | Slightly milder, for a [stated reason](../simulating-clusters.md). Feeds still rot under a running node, and now on several disks |
| Its hanging disk cannot be shortened; it has a new fault and subscribers | Stricter. Each seed now gives another run |
| A backlog's verdict may no longer be `bad_tag`; a leader that hears nobody must release its consumers | Stricter |
| A seldom-heard meter, and an export's counter | Stricter: they now demand readings whose loss they used to assert |
| Five buckets of 768 became six of 640 | The same limit |
| Stored twins at the first level | It now asserts a refusal, and offers the repeated counter only at the second level |
| `TestAPoolThatIsBehindIsOverdueAndSendsNoCopyUnsearched` allows 100 strays, not 10 | The same share, of ten times the copies |
| One wrong delivery, a full shard's memory, long entries, and two guards of the node | As strict |

## The second round

The method is the same, with 270 to 300 s of play and 5.4M to 6.1M reports. The timetables were rebuilt from the first round's logs, and begin up to 47 s earlier in the load.
The lengths of the partitions, slow disks and packet loss are this round's own. In D2 a disk is slow for 55 s, and the other node is down for 10 s.
Damage flips one bit in every file of a node's feeds. Load machines stalled for up to 5.7 s.

| commit | timetable | seed | waits | result |
|---|---|---|---|---|
| 675e555 | D2 | 1975669250 | 18.0, 8.9 | Passed |
| | D3 | 2478104315 | 15.1, 7.9 | Passed |
| | overlap | 2958611292 | | Never began: the load machine had no broker |
| | overlap, with only the network server's forwarder | 3844400704 | 18.9, 17.5 * | Passed |
| c6252d9 | single | 2205003800 | 6.0, 6.1 | Passed |
| | network | 2557239708 | 16.2, 17.3 * | **Failed**: 213 verdicts took up to 10.3 s |
| | overlap | 1875921885 | 18.2, 20.6 * | Passed |
| | D1 | 757036844 | 18.5, **18.7** | **Failed**: the check's own mistake |
| | D2 | 988564885 | 19.6, 7.7 | Passed |
| | D3 | 932467707 | 19.5, 6.8 | Passed |
| | D5 | 3162411694 | 6.8, 8.9 | Passed |
| | upgrade | 3684923339 | 1.9, 6.3 | Passed |
| | D1 again, and then three double power cuts; 355 s | 757036844 | 16.3, 16.5 * | Passed. D1's slowest verdict took 7.7 s |
| | network again, with 8 cores for the load | 2557239708 | 22.3, 20.2 * | **Failed**: 35 verdicts took 10.4 s |

In single, overlap and both runs of network on c6252d9, PostgreSQL and Kafka got each of 1.7M readings once, and so did MQTT with its replay.

### Late verdicts after two power cuts

All three nodes lose power, start, and lose it again 2 s later. That is 32 s after one node began again on an empty disk, and 5 s after another's disk was slow.
The period up to the last start is excused, and the 10 s count from its end.

| | first run | repeat |
|---|---|---|
| Nodes were ready after | 3.0 to 3.1 s | 7.1 to 7.3 s |
| Reports that waited at the stations | 160,000 | 205,000 |
| The late reports were acknowledged | In the first second of service | In the last second before the first cut |
| The recorder | Was 4 s late for its own progress line just then | Was at most 36 ms late |
| The nodes' own `reweave_resolve_seconds` | Was not read | 509 copies were held for 8 to 10 s, and none for longer |

**The repeat is the product's miss.** Its late verdicts came 4.04 s after the first node was ready. A shard's clock stands still while all its nodes are down, so those copies still had nearly all
of their 4 s to wait. A shard that takes over 6 s to resume must then be late. That is read from the times and the source, and was not tested. Why the nodes took 7 s is not known; they won 82 elections for 49 groups.

**The first run is unexplained.** The recorder's stall may have caused it. But its other stalls, of 1.5 to 3.6 s, left no verdict much later than usual, and the repeat shows that the nodes can hold copies for over 8 s here.

The three double cuts after D1 had no rebuild or slow disk before them. No copy was held for over 8 s. The first round passed `network` twice.

### The check's own mistake

It was the first round's again, in a new script. A node was restarted before its metrics port was free, exited, and stayed down for 28 s. The next kill then met promise 4's second exception
for 12 s, which nothing had excused. All 9,235 late verdicts and 5 late readings belong to that outage. The script now waits for both ports.

### Restore and accepted loss

Three nodes share one machine, with `forward postgres` and a storm of 600 readings a second for 30 s. The same log is first played on a cluster with no faults, whose reports are kept,
and without its damage, which gives the true payloads. After the recovery all 53,000 reports are offered again. The forwarder is never restarted.

For a restore, a backup is taken under load, all nodes are killed 10 s later, and `restore --postgres` follows. For a loss, one node is killed 8 s before the other two. It alone returns, and `accept-loss` and two `cluster replace` follow.

| commit | trial | seed | repeats | wrong | missing |
|---|---|---|---|---|---|
| 675e555 | restore | 4552287 | 0 | | No test: the player gave the second playing new counters |
| | restore | 8152190 | 0 | 0, and 8 rows had no truth to compare with | 10 |
| | loss | 11105356 | 4,340 | 0, and 2 had none | 5 |
| | restore | 11726145 | 0 | 0 | 17 |
| c6252d9 | restore | 295727 | 0 | 0 | 18 |
| | loss | 7273668 | 4,270 | 0 | 3 |

The first three had only the cluster with no faults to compare with. Missing readings are those of its 16,000 that the table lacks. None had a clean copy, and each run also repaired a few that it had not.
An accepted loss may repeat readings, as the docs say. The first `replace` took 50 s, while it waited for the other lost node.

**Not checked in this round** was the first round's list, less backup, restore, `accept-loss` and `replace` at this small size. Neither `restore --kafka` nor a subscription across an era was tried.
Full, six, moves, the old client, Fernmoor and D4 were not repeated in it. The index of senders was still refilled up to 160 times in a run.

### Tests changed since 16b93f9

Every change to an existing test up to c6252d9 was read.

| change | judgement |
|---|---|
| The planted bug "a mark that is never renewed" is sought in `markedRun` | Stricter. On 600 new seeds that shows it 17 times, and `randomRun` twice. It also runs without the bug, and passed all 600 |
| Tests and CI's steps run side by side | As strict, with the same seeds and limits. With a stand-in for `go`, `.ci/run` failed for each of 12 failing steps, in the background too |
| The audit's fingerprints have 64 bits | Stricter |
| `TestTheSameDamageToEveryFeedErasesNoShard` moved; a pool that is behind | Stricter: both keep their assertions and add more |
| Half the seeds of the feeds' power-loss test are hurried, and about half the medleys give back rows | The same assertions on more cases. The old case has about half as many seeds |
| The simulation's hasty burials give back rows; a digest test registers in smaller steps; a pressed search's hook | As strict |
| `TestTraceOutlastsASession` is gone | So is `Rebase`, which only it called |

## The third round

The method is the second round's, with 290 s of play (330 s in full), and 5.1M to 6.6M reports. Up to eight clusters ran side by side. It differs in these ways:

- **The timetables were rebuilt again, from the earlier rounds' logs,** since the scripts had not been kept. Kills, pauses and starts are as logged. Partitions, packet loss and slow disks
  were read from the nodes' reactions, and may be off by a few seconds. The cut link in `network` left no trace, so its time is a guess. Slow disks had 10 operations a second.
- An excuse now ends within 0.6 s of the start or the mending, and often before it. In the two runs of c53cc81 it ended up to 1.4 s after the start.
- The recorder was built to print its longest waits outside the excused periods as well. Its limits were the same.
- Nodes logged at debug level. The load of `network` and Fernmoor had 8 cores, on one machine.

| commit | timetable | seed | longest wait for an acknowledgement | for a verdict, less excused periods | result |
|---|---|---|---|---|---|
| c53cc81 | network, with profiles of each start | 2557239708 | 15.9 | 5.6 | Passed |
| | the same | 2473309721 | 17.2 | 7.0, or 8.3 from the start | Passed |
| d59cf73 | three times a slow disk and two power cuts; 240 s | 970631650 | 17.2 | 6.5 | Passed |
| A draft of 102985f | the same | 970631650 | 15.2 | 6.1 | Passed |
| 4761672 | network | 2557239708 | 14.7 | 5.4 | Passed |
| | network | 2738457613 | 15.8 | 5.5 | Passed |
| | single | 3830235712 | 7.6 | 9.1 | Passed |
| | overlap | 2581056081 | 20.6 | 7.0 | Passed |
| | D1 | 3556663575 | 3.4 | 7.0 | Passed |
| | D2 | 2331257484 | 18.0 | 8.0 | Passed |
| | D3 | 3265690706 | 17.4 | 6.6 | Passed |
| | D5 | 3249631560 | 6.4 | 7.2 | Passed |
| | upgrade | 2561070198 | 2.2 | 6.2 | Passed |
| | six | 482242789 | 80.2 | 5.9 | Passed |
| | full | 770277124 | 24.3 | 7.3 | Passed |
| | moves | 4029177292 | 2.6 | 5.6 | Passed |
| | old client | 3666755344 | 1.1 | 6.2 | Passed |
| | Fernmoor, of 12M reports | 3706572151 | 1.3 | 5.5 | Passed; 92.2% recovered |

Waits for an acknowledgement include the excused periods. In single, overlap and network on 4761672, PostgreSQL and Kafka got each of 1.7M or more readings once, and so did MQTT with its replay.

**The seed that failed twice now passes, but the slow start did not recur.** After the two power cuts, nodes were ready in 3.1 to 5.1 s on c53cc81, and in 2.5 to 3.0 s on 4761672,
where the failed repeat had taken 7 s. So no run here shows what a start of 7 s does now; only a simulation does. The 8.3 s on c53cc81 led to [the second cause](../starting-after-a-power-cut.md), and the profiles are discussed there.

**The 9.1 s in single was most likely the recorder's.** It came 24 s after the last fault. The load machine was 92 to 97% busy just then, and stalled for up to 7.1 s in that run.
No node had held a copy for over 8 s since its last start. The run's next slowest verdict took 6.4 s. Four cores are too few for a load with all forwarders: overlap's stalled for 6.8 s.

### Old data, old steps and restore, on the last code

These ran once each on one machine, and all passed.

- **Old data.** d3a9ffb stored 27,783 readings and 90,899 verdicts (seeds 82158046 and 82158047), and was killed. The new program gave them back byte for byte at the same offsets, from each node and with both programs' `tail`.
  They were still the same after more load and a restart.
- **The trial in 62d01fb's getting-started steps** worked as written, with its example, PostgreSQL and Mosquitto. The MQTT step still waits for a subscriber. The later sections need a real gateway, and were not run.
- **Restore and accepted loss** followed [the second round's method](#restore-and-accepted-loss). As then, no missing reading had a clean copy, and each run repaired a few others (5 to 12).

| trial | seed | repeats | wrong | missing |
|---|---|---|---|---|
| restore | 49306732 | 0 | 0 | 20 |
| loss, and two `cluster replace` | 6456243 | 4,340 | 0 | 6 |
| restore from a table that lacks rows | 20787646 | Only the 121 deleted later rows | 0 | 5, and the 120 deleted earlier rows |

In the last trial, deleting 120 rows from before the backup did not stop `restore`. With one later row deleted, and then 121, it refused and made no directory. It went ahead with `--accept-repeats`.

### What was not checked on the last code

The list of promises above was compared with the docs of 4761672, and still holds. One line is new, that a starting node takes no stations until its shards have leaders; it was exercised, and not asserted.

- D4, and so overload at scale.
- Restore and accepted loss at scale or on separate machines, `restore --kafka`, and a subscription across an era.
- The forwarders' `--skip`, and a replay with `--share`.
- The rest of the first round's list, and `pilot`, `report`, the dashboard, the admin log and Kubernetes.

### Tests changed since c6252d9

Every change to an existing test up to 5301a9c was read. None is weaker, and none was removed. The fault suite did not change.

| change | judgement |
|---|---|
| The consensus simulation keeps the time of its last entry itself, and pauses longer after a sync that opens a term | As strict. Both follow the real node, and the deadlines are the same |
| It flushes before a checkpoint, and checks that this makes no entry young | Stricter. A checkpoint began with a flush anyway |
| `TestAnotherProgramTakesTheLastByte` runs five seeds, not one | Stricter |
| The order of timers has a new row; the replica tests' hosts can be slow to load; a test of huge pages shares its set-up | As strict |
