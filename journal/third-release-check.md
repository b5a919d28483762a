# Checking the third release from what its clients saw

This check was made from the design and the docs, by someone who wrote none of the product. The server's source was read only to explain a failure.
Every run is listed. No limit, timetable or workload was changed after a failure, and each run drew a new seed.

In 46 runs no reading was wrong or doubled, and no acknowledged report lacked its verdict. Seven runs failed. Two showed a late verdict at 400 ms between nodes, and two a fault of the agent;
both causes were fixed. Two met the stated limit of a 16-bit digest, and one a mistake of the check. The final code, 69adc41, ran six of the fourteen timetables. Six more last ran
on ac6b53c, which differs only in how the index of senders grows. The old client last ran on 7bc2ce0, and D4 on fad519e.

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
Verdicts were late when the next pause came before the cluster had caught up. ac6b53c [bounds the backlog on a link](slack.md#a-backlog-on-a-long-link). Two runs of four failed before it,
and none of four after. That is a small sample, and the margin to 8 s is 0.1 s.

**An agent passed a repaired profile's frame to the network server,** in two runs, once each. The frames had lengths other than 40 and began like a LoRaWAN
uplink. The agent had probably just restarted, and not yet learned the lengths. A server would drop such a frame for its MIC. b7ae76c fixed it, and no later run had one.

**A rebooted meter's new reading was called `clean`,** twice, where its counter had an older reading and the verdict should be `counter_reset`. The payloads' CRC-32C were `5ee19ec3` and `5ee09ec3`,
and `a492b4ca` and `136bb4ca`. A digest keeps the low 16 bits. The runs had about 48,000 such frames, so 0.7 were to be expected. Promise 3 states that limit, and it is not fixed.
The audit is stricter than the promise: one run in 50 of this size fails for it.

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

**Not checked here.** Most have tests of their authors' own, which [testing.md](../docs/testing.md) lists.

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
| The simulation rots a disk after the node has stopped, not before | Slightly milder, for a [stated reason](simulating-clusters.md). Feeds still rot under a running node, and now on several disks |
| Its hanging disk cannot be shortened; it has a new fault and subscribers | Stricter. Each seed now gives another run |
| A backlog's verdict may no longer be `bad_tag`; a leader that hears nobody must release its consumers | Stricter |
| A seldom-heard meter, and an export's counter | Stricter: they now demand readings whose loss they used to assert |
| Five buckets of 768 became six of 640 | The same limit |
| Stored twins at the first level | It now asserts a refusal, and offers the repeated counter only at the second level |
| `TestAPoolThatIsBehindIsOverdueAndSendsNoCopyUnsearched` allows 100 strays, not 10 | The same share, of ten times the copies |
| One wrong delivery, a full shard's memory, long entries, and two guards of the node | As strict |
