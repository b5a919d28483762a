# Checking the system on separate machines

One machine cannot lose power, slow one disk or step one clock, and its loopback hides the network.
These runs were made from the docs alone, without the server's source. Every run is listed.

Nothing was ever wrong, lost or delivered twice. On the first release, two runs failed the audit for lateness: a slow disk
beside a dead node, and the last minute of the soak. Failover, the soak's waits and overload missed targets.
[The last section](#the-check-after-the-fixes-dec1867) has the check after the fixes, which found no violation.

## The machines

AMD EPYC virtual machines, joined by a tunnel that costs each busy machine most of a core, with a round
trip of 2 ms or more and 60,000-byte packets.

| use | nodes | load machines |
|---|---|---|
| soak | 3 of 8 cores, each node confined to 4, `--history-bytes 4000000000` | 1 of 8 cores |
| peaks and storms | 3 more, the same | 3 of 8 cores, with `--share` |
| faults | 3 of 4 cores | 1 of 4 cores |

The three ran side by side. I assumed that separate machines would not disturb each other, and that was
probably wrong: steal time reached 16%, and several of the soak's bad minutes were those of a rebuild, a peak or a
restart on the other cluster. Everything also grew slower over the half hour. Run a soak alone.

## Faults

    REWEAVE_FAULTS_SEED=N faults.test -test.v -cluster DIR -for 340s -rate 5000 -excuses FILE

Each run had a new cluster and about 6M reports. Only periods in which no majority was up and connected
were excused, until the moment that the nodes were started or the network mended.

| run | commit, seed | faults | audit |
|---|---|---|---|
| 1 | 9c8cabe, 90417 | Power loss of each node; two-way and one-way partitions; pauses; one slow disk, then three; clocks 5 h forward and back on one node and on all; delay and loss. No excuses | Passed |
| 2 | c7e7957, 55103 | Power loss of all: plain, with slow disks, and twice running with one disk then empty and one clock 5 h behind; a three-way partition; a cut link; restarts with all clocks 30 h behind and 6 h ahead; a machine destroyed and replaced | Passed |
| 3 | 76816e6, 31877 | 29 single faults drawn at random, with the `strong` profile. No excuses | Passed |
| 4 | fec473c, 68250 | One-way partitions; power loss beside a slow disk, under packet loss, and with another node long cut off; power loss of all, with an empty disk, and with clocks stepped 18 h back | **Failed** |

| promise | result |
|---|---|
| Never wrong | Held |
| An acknowledged report survives one node's crash, pause or empty disk, and the loss of all power | Held |
| At most once; the same record at each offset on every node; a subscription is sent nothing twice | Held |
| A node with an empty disk rejoins with no operator | Held, 5 times |
| Nothing depends on a wall clock | Held |
| Every report is acknowledged or refused; none is given up early; service resumes by itself | Held |
| A verdict within 10 s while a majority can reach one another | **Broken in run 4** |
| Shards acknowledge again within 1.5 s | **Missed 6 times** |

Old or corrupt disks, full disks, stalled consumers and moves were not tried here.

### A slow disk beside a dead node

In run 4, node 3's disk was held to 10 operations a second (0.5 s an `fsync`) for 18 s. Five seconds in,
node 1 lost power, and it was started 5 s later. Two nodes could always talk, but almost nothing was
acknowledged or resolved for about 12 s. Node 1 took 8.2 s to be ready, against the usual 1 s, and was so only
once the other disk had recovered. 8,444 verdicts and 6 clean readings were late, the worst verdict after
19.1 s. The audit gives no times, so I placed them by what it showed as owed. The promise's conditions did not exclude a slow disk, so I did not excuse it. The run was not repeated.

### Failover

The longest wait of any station for an acknowledgement, at 17,000 reports a second.

| fault | times | least, ms | worst, ms |
|---|---|---|---|
| Power loss, or a destroyed machine | 13 | 728 | 1,029 |
| Pause | 7 | 1,037 | 1,179 |
| Cut off from everything | 8 | 1,016 | 1,209 |
| Cut off from its peers, one way or both | 3 | 834 | 930 |
| Heard by nobody | 1 | | 1,106 |
| One link between two nodes cut | 4 | 1,289 | **1,540** |
| Hears neither peers nor stations, but can send | 5 | **1,543** | **1,694** |

| other fault | worst wait |
|---|---|
| One disk at 10 or 20 operations a second | 0.3 s |
| All disks at 50 | 3.3 s, and 7.8 s at most for a verdict |
| 20 to 40 ms of delay and 2% loss on all nodes | 1.6 s; 5.2 s with a power loss as well |
| 100 to 200 ms and 10% loss on one node | 6.5 s, though two good nodes were there |
| A stepped clock | No change |
| Power loss of all | Ready about 1 s after the last node starts; 2.4 s with an empty disk |
| A three-way partition of 12 s | 19.3 s: most reports went within 3 s of the mending, and a few took over 7 |

## The soak

    reweave sim run --credential admin.pem --profile lean --scenario normal --meters 27000000 \
        --rate 30000 --duration 30m --timeline 1m --json --seed 7301

At 9c8cabe, with no faults. 27M meters were imported in 33.5 s (20.5 s from three machines).

| ms | p50 | p99 | p99, best minute | p99, minutes 1 to 15 | p99, worst of 1 to 29 | p99, minute 30 |
|---|---|---|---|---|---|---|
| acknowledgement (target 50) | 37 | 1,178 | 54 | 54 to 87 | 474 | 8,550 |
| delivery (target 100) | 41 | 3,200 | 63 | 63 to 101 | 1,062 | 12,595 |

| | |
|---|---|
| Reports | 159,766,718, all acknowledged, none refused |
| Resident memory | 3,516 to 3,534 MB in the first minute; 3,542 to 3,566 MB in the last, which was the most |
| CPU | 54 µs a report over the three nodes, which used 1.4, 1.5 and 1.9 cores |
| Disk | 118 to 132 GB written by each node, or about 70 MB/s; at most 7.9 GB held |
| Audit | **Failed**: 407,174 verdicts and 59,649 readings late, the worst verdict after 17.8 s. Nothing else |

The late readings all fell in minute 30. The run had 16,294 reconnections. The evidence points at the load machine:
it was 88% busy and up to 2.5 s behind, and its tunnel dropped 678,896 outgoing packets. By the nodes' own
histograms, 99.96% of acknowledgements took under 50 ms, none over 250 ms, and no copy was held over 5 s.
Those do not see a slow feed, so this is not proof. The target is unmet until a soak passes, and even
the best minute was over 50 ms.

## Storms and bursts

27M meters and 30,000 packets a second for 30 s, at 8b3f047, with the kill 10 s in. Each pair shares a seed.
Percentiles are the worst share's. Every audit passed, and nothing was refused.

| scenario | recovered | acknowledgement p99, worst (ms) | worst verdict (s) | busiest node over the mean |
|---|---|---|---|---|
| `regional-storm` | 52.2% | 48, 81 | 4.1 | 5% |
| `storm` | 62.5% | 53, 85 | 4.1 | **17%** (target 15%) |
| `storm`, a node killed | 62.5% | 71, 368 | 5.3 | |
| `morning-peak` | 42.1% | 57, 118 | 4.1 | 5% |
| `morning-peak`, a node killed | 42.1% | 93, 522 | 5.3 | |

Calm runs spread by 6 to 10%, and the busiest machine changed between runs, so some of that is the machines.

| delivery p99, ms | `normal` | `candidate-explosion` | with `--noise 0.25` |
|---|---|---|---|
| 8b3f047, seed 7324 | 63 | 67 (+6%) | 72 (**+14%**) |
| 69de3b8, seed 7331 | 64 | 61 (-5%) | 78 (**+22%**) |
| 69de3b8, seed 7332 | 64 | 67 (+5%) | |

The target is under 10%. Noise adds a third more reports, and I ran no `normal` with noise to tell the two apart.

| with 27M meters and 7 GB on disk | ready after |
|---|---|
| A restart under that load, with the page cache dropped | 5.1 s |
| A rebuild from an empty disk under that load | 15.8 s |
| A restart of all three, idle | 5.7 to 6.3 s |

## Peaks

`--scenario normal --duration 60s`, with `--rate` 204000, 207000 and 304000. Every audit passed.

| commit | offered a second | accepted a second, by 5 s | acknowledgement p50, p99 | refused | worst verdict | most memory |
|---|---|---|---|---|---|---|
| 9c8cabe | 604,000 | All | 78 ms, 211 ms | 1,712 | 4.3 s | 3,609 MB |
| 69de3b8 | 613,000 | **434,000 to 592,000** | 2.5 s, 48 s | 2.2M | 8.5 s | 3,972 MB |
| 9c8cabe | 900,000 | **514,000 to 875,000** | 4.5 s, 50 s | 4.2M | 7.0 s | 4,017 MB |
| 7421167 | 613,000 | **435,000 to 589,000** | 2.2 s, 51 s | 1.8M | 8.3 s | 3,966 MB |
| 7421167 | 900,000 | **411,000 to 596,000** | 10 s, 77 s | 8.0M | 8.4 s | 4,088 MB |

600,000 a second held in one run of three, the first. The later runs took 21 µs a report, against 15 to 16.
The machines probably slowed: one node had 11 to 14% steal time, the soak's unchanged program came to need a
quarter more CPU, and calm runs cost the same on 8b3f047 and 69de3b8. I did not run the first commit
again, so a regression is not ruled out. The last two runs had no other test beside them.

Past the limit the deadline holds, but throughput sags by a quarter or more, and waits reach 10 s. Leaders move,
and a node gives up all its shards for a "slow or failing disk", with no disk fault injected. The load
machines were also late in those runs (p99 of 1 to 15 s; the last offered only about 720,000 a second), so the waits are partly theirs.

## Mistakes in the method

- I ran three clusters at once, and gave the soak only one load machine.
- A second 900,000 run at 69de3b8 never began, because the run before it overran its start time.
- My script once restarted nodes before the killed processes had released their ports. No figure comes from that.

## The repeat on the final code (0ee1110)

One run of 280 s, seed 73519, 4,886,247 reports: power loss of one node and of all, pauses, two-way and one-way
partitions, one cut link, a slow disk, delay and loss, a replaced machine, and stepped clocks. The audit found
nothing, with only the 4 s of the total power loss excused. The slowest verdict took 10.7 s, presumably across
that outage. The same two failovers were again over 1.5 s: the cut link at 1,558 ms, and the deaf node at 1,651.

A slow disk together with a power loss was not repeated, and is not fixed. Machines for a second soak and a
second growth run could not be had.

## Bringing the failures to one machine

What only separate machines had shown, CI could not guard. So each failure first became a fault test.

| need | options | chosen |
|---|---|---|
| A slow disk | A cgroup's cap on one loop device; on the lower of two stacked ones | The second. On one device each journal block counts as an operation: a sync took 0.1 to 1.2 s when idle, and one waited 51 s under load, far harsher than the machines. Stacked, requests are merged first, and an append takes a steady three operations |
| Delay | netem; an nftables queue; a TUN device | The last. The kernel had neither of the others |
| Power loss | SIGKILL; shutting ext4 down without a flush | The second, which drops unsynced writes |

| test | before the fixes | after (two runs) |
|---|---|---|
| `TestSlowDiskBesideCrash/slow-first` | 9,469 late verdicts, the worst after 51 s | Worst verdict 6.6 and 7.0 s |
| `TestSlowDiskBesideCrash/crash-first` | 9 late, the worst after 16.7 s | 6.0 and 6.3 s |
| `TestFailover/unhearing` | 1,493 to 2,253 ms, with 300 stations | 937 to 977 ms, with 60 |
| `TestFailover/one-link-cut` | 1,277 to 1,477 ms, with 300 stations: no failure | 531 to 680 ms, with 60 |
| `TestLossyNode` | 2,656 ms, long after the onset | 96 and 559 ms |

The timetable below was rehearsed on one machine, with all nodes and the load on 4 busy cores. Three rehearsals failed.

| commit | failure | cause, and what changed |
|---|---|---|
| d0243cc | 65 late verdicts, the worst after 11.1 s | Damage to a node's feeds lay unseen for 79 s, until a move read them. It discarded four replicas, and a second node was killed before the last was rebuilt. That is the stated wait after two failures. The timetable now damages a disk after the moves, so this overlap was not tried on separate machines |
| 24b6a32 | `OUT_OF_RANGE` in the last reading of a node's verdicts | Probably history that a full disk had cut short, passed on in a snapshot, as the docs allow. The full disk got a run of its own |
| bc3e516 | The load could not outrun the nodes | They shared their cores |

The first also showed a hole in the check: with a removed node still running, the status listed no node as answering,
and so no node was read afresh. That now fails the run. A check on separate machines was planned halfway
through the fixes, but two starts were refused for lack of machines.

## The check after the fixes (dec1867)

Three clusters side by side, each of three 4-core machines, with a load machine of 4 or 8 cores. Every run is a storm on a new cluster, with
a new seed. Numbered runs have 17,000 reports a second from 600 stations. Only periods with no majority were excused.

| run | seed | reports | faults | excused | result | worst acknowledgement, verdict |
|---|---|---|---|---|---|---|
| 5 | 2750515990 | 6.9M | Five cut links; five nodes that hear nobody; a lossy node | | Passed | 1.9 s, 6.4 s |
| 6 | 204151689 | 7.0M | A slow disk and a power loss, three times in each order | | Passed | 14.1 s, 9.8 s |
| 7 | 3090714354 | 4.0M | Kills and pauses; empty, old and corrupt disks; a rolling restart; a node added beside a kill; one drained and removed | | Passed, with no refusal | 1.0 s, 6.2 s |
| 8 | 1633626934 | 6.4M | Two-way and one-way partitions; two lossy nodes; clocks 5 h ahead and 18 h behind, with a pause and a power loss; a three-way partition | 12.7 s | Passed | 14.0 s, 16.7 s |
| 9 | 2491118818 | 6.4M | Power loss of each node, one returning empty; a slow disk and a power loss, five times | | Passed | 13.1 s, 9.7 s |
| 10 | 67009118 | 2.2M | A rolling upgrade from d3a9ffb, with that release's clients and audit; two kills and an empty disk on the way | | **Failed**, with no violation: see below | 0.3 s, 6.1 s |
| 11 | 1228324884 | 1.1M | One disk full for 14 s | | Passed, with no refusal | 0.1 s, 5.6 s |
| 12 | 92216580 | 5.2M | Power loss of all: plain, with a disk then empty, twice running, and with all clocks 30 h behind; a slow disk and a power loss, twice | 3.2, 3.2, 5.2 and 3.2 s | Passed | 18.7 s, 11.9 s |
| 13 | 724711271 | 2.2M | As run 10 | | Passed, with no refusal | 0.3 s, 6.2 s |
| `TestReaderCrashesAndResumes` | 2644132047 | 73,000 | A kill, a pause and an empty disk | | Passed | 1.0 s, 6.2 s |
| `TestSubscriberCrashes` | 109427926 | 73,000 | The same | | Passed | 1.0 s, 6.2 s |
| `TestFencing` | 505511468 | 84,000 | The same | | Passed | 1.0 s, 6.2 s |
| `TestRetention` | 1255110063 | 0.8M | None, on disks of 300 MB | | Passed | 0.1 s, 4.1 s |
| `TestStalledConsumerFillsDisks` | 145287050 | 1.7M | The same disks fill | | Passed | 13.0 s, 5.9 s |
| `TestOverload` | 91331889 | 4.2M | Each node has one core, shared with two busy loops | | Passed | 52.3 s, 5.6 s |

In run 10 my timetable killed the nodes 3 s into the last node's fresh reading, which then timed out. Run 13 is the same with the nodes left
running. The longest waits for an acknowledgement were:

| the node is | worst on one machine | worst on separate machines | faults there |
|---|---|---|---|
| killed | 232 ms | 616 ms | 13 |
| without power | | 954 ms | 4 |
| paused | 953 ms | 1,018 ms | 8 |
| cut off from everything | 957 ms | 1,063 ms | 2 |
| cut off from the other nodes | 733 ms | 991 ms | 2 |
| unable to send to them | 762 ms | 827 ms | 1 |
| unable to send to anyone | | 1,033 ms | 1 |
| unable to hear the other nodes | 853 ms | 961 ms | 1 |
| unable to hear anyone | 960 ms | 997 ms | 5 |
| cut off from one other node | 665 ms | 642 ms | 5 |

The first column is three faults a row at b54ed2b, with 3,400 reports a second on 4 cores of an AMD EPYC virtual machine.
No node's return held an acknowledgement there for over 234 ms. The second is a running cluster
at dec1867: three such machines of 4 cores, a round trip of about 2 ms, 600 stations and 17,000 reports a second. Six of its kills, the
worst among them, and three pauses were of three lighter clusters that shared the machines. Speeds vary between machines and runs.

Other faults on those machines cost more time. None broke a promise.

| fault | times | longest wait for an acknowledgement | slowest verdict |
|---|---|---|---|
| One node behind 100 to 200 ms of delay and 10% loss | 3 | 1.6 to 2.2 s, and under 0.25 s from 2 s on | |
| A disk at 10 operations a second, and another node without power for 3 to 15 s | 13 | 5.3 to 14.1 s | 6.6 to **9.8 s** |
| All nodes without power for 3 s | 3 | 5.0 to 5.2 s | 10.1 s, outage included |
| The same twice, 3 s apart | 1 | 18.7 s, of which **12 s after all were ready** | 11.9 s, outage included |
| No majority for 12 s | 1 | 14.0 s | 16.7 s, outage included |
| Three times the capacity, for 18 s | 1 | 52 s, with refusals | 5.6 s |

| finding | detail |
|---|---|
| A slow disk beside a power loss leaves almost no margin | The slowest verdicts of the 13 cases, in seconds: 9.8, 9.7, 9.2, 9.0, 8.8, 8.4, 8.3, 7.4, 7.4, 7.3, 7.2, 6.8, 6.6. The four worst had the slow disk first. More cases would probably pass 10. The restarted node was ready in 1.8 to 8.0 s |
| Stations were slow to return after two total outages | All nodes were ready 6.5 s after the first. About a quarter of the traffic then had no answer for 12 s more, with no refusal and nothing in the nodes' logs. That is about 15 s from the second outage, which is Go's default for the first TCP keep-alive. A station whose handshake the kernel had acknowledged before the power went has nothing to resend, and would learn of the restart only then. That is from reading the client, and is neither reproduced nor fixed |
| Overload keeps the deadline, and makes stations wait | Capacity was 60,000 reports a second. With 185,000 offered, 75,000 were acknowledged. Of the transmissions with no clean copy, 6% were delivered within 10 s and 13% later |

Not tried this time: replacing a destroyed machine, `accept-loss`, three slow disks, delay and loss on all nodes, and more than four nodes.

## Slow and overlapping faults, with history

Three nodes of 4 cores for each row, side by side, under `faults.test -cluster DIR -for 5m -rate 5000 -program ./reweave`: a storm of about 6M reports, the
meters' stories, and agents. Each run had a new cluster and seed, and the same timetable. After a power loss the marks were deleted, as a reboot would. Nothing was excused.
Cells give the slowest verdict, whose target is 8 s, and the longest wait for an acknowledgement. [slack.md](../slack.md) has what changed between them.

| faults | bc3c2d2 | 54dc181 | shortly before 822f101 |
|---|---|---|---|
| Four times a node is paused and another's process restarted; three times one is killed during another's restart | 7.8; 3.7 s | 7.0; 3.6 s | 6.8; 4.3 s |
| Four times a disk has 10 operations a second for 30 s, and then another node loses power for 3 to 15 s | **8.7**; 20 s | **8.5**; 17 s | 7.9; 21 s |
| Round trips of 200 and then 400 ms, with six pauses of 6 s | 7.2; 29 s | 6.7; 14 s | Not run |
| Twelve pauses of 4 s | 5.9; 1.0 s, and once **1.8** | 5.4; 1.0 to 1.3 s, and once **1.8** | 5.4; 1.05 s |
| Three times a node restarts on 40 damaged feed files, and another is killed 1 to 3 s later | 6.3; 0.9 s | 7.1; 2.4 s | 6.9; 2.4 s |

The slow disk's 7.9 s is one run, with little to spare, and its syncs are as they were. In the fourth and fifth rows' second run the load machine also stalled, with no fault, which gave 7.6 s.

Six nodes at bc3c2d2 all lost power, and five came back. 24 groups waited until `cluster vouch`, which took 3.2 s. The audit passed, with those 18 s excused.
A first try was void, because my script started one node before its predecessor had released the port.

Six runs of those eleven failed, none of them for a late verdict:

| runs | failure | cause |
|---|---|---|
| One at bc3c2d2, three at 54dc181 | A further copy of a backlog's old frame got `bad_tag`, 11 times | The budget for far trials was spent. Mended, and not seen in the last three runs |
| Long round trips at bc3c2d2 | 3,051 kept frames were delivered up to 70 s late | Not seen at 54dc181 |
| The last run with damaged feeds | One shard's feed could not be read afresh | My three damages had hit one pack on all three nodes before anything read it. The nodes said so. Nothing reads old feeds of its own accord, so such damage waits to be found |
| The same run | The network server got one frame that no meter sent | It had no CRC and began with 0xe0, so an agent passed it on as proprietary. Probably a `lean` frame of a length that the agent did not know. [Mended](../agent-outages.md#frames-with-no-radio-crc) |
