# Ten times Fernmoor, with history

Two targets: 270M meters on 12 nodes of 4 cores and 16 GB, and an overload of 24 nodes with a clean audit, no election, and 80% of the
throughput that each of 6 nodes has. [scaling-out.md](scaling-out.md) has the first release's runs.

The machines are those of [thirty-minutes.md](runs/thirty-minutes.md). Of 4 cores a busy node gets 1.9 to 2.4: the tunnel and the kernel take the
rest, and the hosts withheld 5 to 10%. Under the largest loads the same function took up to twice as long as on a quiet host. Every run is listed.

## 270M meters on 12 nodes

    reweave sim run --credential admin.pem --profile lean --scenario regional-storm --payloads water \
        --meters 270000000 --stations 18000 --rate 300000 --duration 45s --share I/8 --start-at T

Eight load machines of 8 cores read both feeds live. Every meter has had two readings. Nodes have 72 shards and `--history-bytes 2GB`.

### Memory

A replica of a meter takes 203 bytes: 86 of session, 8 of digests, 16 of listing, 65 of trace, 10 of those tables' indexes, and 18 in the
index of senders. A node has 67.5M, so 13.7 GB, of the 16.5 that these machines offer. I expected that something would have to shrink. It did not.

| could shrink | saves | why not |
|---|---|---|
| Index only the shards that a node leads | 0.8 GB | A new leader would find no senders until it had refilled |
| Traces on two replicas of three | 1.5 GB | Any replica must be able to lead |
| Tables outside Go's heap | Nothing but the collector's 3% | An image may still read a table that is freed |

The danger is the minute after a kill. The dead node's 18 replicas then move to the other 11, and some take two. On an idle cluster those
reached 16.1 GB, and lived. A slightly larger fleet would have had them killed, and their replicas would have fallen on the rest in turn.
So each node now tells how many replicas fit its memory, and a silent node is not marked dead while that would overfill any. An alert says so.
I first meant to let each node refuse a replica, but the topology would then name holders that hold nothing, and a node that returned could
wait for ever to shed its old ones. The rule keeps a sixteenth and 512 MB in hand, so by its arithmetic it would have refused the rebuild above. Under load that rebuild took 17.1 GB.

The rule scales all that a node has in use, though its search and its first 0.5 GB do not grow with its replicas. From four nodes to three that overstates the need by
a third of those parts: about 4% of an 8 GB machine in a surge. It can delay a rebuild that would just fit, until the surge is over. I left it so. Load added 6% above,
a late rebuild costs only time, and a wrong one takes the remaining nodes down. `TestFourNodesShrinkToThreeOfTheDocumentedSize` shows that the sizing table is clear of it.

The index refilled at 20,000 traces a second for each replica, so 18 large ones would have taken three minutes where 48 small ones take one.
The pace is now the node's.

### Runs

A node is killed 15 s in. In the last two runs each node is confined to 4 cores of a machine with 8 cores and 32 GB, so that the tunnel does not compete.

| commit, machines | offered, reports a second | acknowledged | recovered | slowest verdict | most memory | audit |
|---|---|---|---|---|---|---|
| 336fb92 with the new pulse, 4 cores | 888,000 | **390,000 to 600,000**; 6.6M were given up | 26% | 8.0 s | 15.1 GB | Passed |
| The same, for 30 s, with the kill at 10 s | 532,000 | All, with a p99 of 15 s | 69% | 7.6 s | 15.0 GB | Passed |
| 1c5733c and the fixes below, confined | 888,000 | All | 77%; 86 to 90% | 46 s; 7.4 s | 15.5 GB | **Failed on 5 load machines of 8** |
| The same, on the 11 nodes left, while they rebuilt the twelfth's replicas | 888,000 | All | 84%; 89 to 92% | 40 s; 7.6 s | 17.1 GB | **Failed on 4 of 8** |

So memory fits, and the CPU does not on machines of 4 cores that also run this network: 12 carry about 500,000 reports a second. Their profile is flat.
The collector was 14%, so its headroom now grows with the fleet. Once only backlog was left, throughput fell to 220,000 with the CPU still full. By that
rate 270M needs 22 such machines or more, which was not run.

With 4 whole cores the nodes took everything, on 3.3 to 3.8 of them. That is **not a pass**. The second figures in those rows are from the load machines that were
on time, each of which read every shard. The others were 0.15 to 2.2 s late, reconnected up to 21,000 times, and saw millions of late verdicts. I blame those
machines and their hosts, though a client that reconnects when it is slow makes itself slower. Even on time, an acknowledgement's p99 was 1.9 to 3.1 s.

In the last run, three of the late machines also flagged 5,366 verdicts for reports that they had not offered, and **4 readings as wrong**, of counters that
the meter "never used". They belong to the run before, on the same machines. I generated both runs again from their seeds, and the counts of
transmissions matched. Each of the four meters sent exactly the flagged counter in the first run, with no clean copy, and nothing in the second. So did the meters of four of the verdicts
that I looked up. The readings' bytes were not kept, so they were not compared. That they came 20 s or more after their run had ended is inferred: abandoned sockets of those starved
machines probably delivered late, and a damaged copy that comes again can be rebuilt. Such a run needs a new cluster, or some minutes' rest, and more load machines.

The import took 170 to 180 s, the 540M earlier readings 285 to 435 s, and the index 70 to 110 s more.

## Overload

11.25M meters and 750 stations a node, `--scenario normal --split-feeds --drain 2s --duration 25s`, random payloads, and 171,000 reports a second
offered to each node. There were 21 load machines for 24 nodes, and 4 for 6. Each commit plays with its own `sim run`. All nodes have 4 cores, and both
commits had the same 24 machines. Rates are from 5 to 25 s. A first run follows the import, so every reading in it is a meter's first.

| nodes | commit | run | a node, a second | in the first 5 s | elections | slowest verdict | audit |
|---|---|---|---|---|---|---|---|
| 24 | 62d01fb | first | 129,000 | 110,000 | 0 | 5.5 s | Passed |
| 24 | 9472578 | first | 51,000 | 17,000 | 19 | 7.1 s | Passed |
| 24 | 9472578 | second, with 20 shares | 71,000 | 71,000 | 25 | **12.3 s** | **1,021 late**, and one mislabelled |
| 24 | 54dc181 | first | 74,000 | 9,000 | **262** | 6.9 s | Passed |
| 24 | 54dc181 | second | 78,000 | 79,000 | 2 | 6.4 s | Passed |
| 6 | 62d01fb | first, second | 149,000; 153,000 | 125,000; 130,000 | 1; 0 | 6.8; 5.6 s | Passed |
| 6 | 54dc181 | first, second | 111,000; 121,000 | 25,000; 107,000 | 13; 10 | 6.1; 6.2 s | Passed |
| 6 | with the fixes below, on other machines | first, second | 104,000; 107,000 | 97,000; 90,000 | 7; 0 | 6.7; 6.5 s | Passed |

So 24 nodes carry **64%** of what 6 do for each node, and the first release, on these machines, 84 to 86%. The target is missed, and a node takes 40% less than it did.

| µs for each accepted report, at 24 nodes | 62d01fb | 9472578 | |
|---|---|---|---|
| All | 14 | 27 | From one node's profile, and the cluster's mean rate |
| Applying, on three replicas | 2.5 | 5.5 | Traces, digests and accounts, which are all cache misses |
| Packing the feeds | | 2.3 | |
| The search | 1.5 | 3.1 | |
| Checking reports | 2.4 | 2.9 | The same work, so the hosts were a fifth slower |

That explains the fall, but not why it is steeper at 24. The nodes were idle for 13% of the time there, so they wait for the slowest of them, and my guess is
that work which misses the cache suffers most from crowded hosts. Not tried: packing less while a node is strained, which would give a slow disk three times the bytes.
[unpredictable-overload.md](unpredictable-overload.md) has what was later won back.

### Readers starved the node

The late verdicts of [the first release](scaling-out.md) were never explained. These all belonged to one stall of one node, of several seconds, just
after the load, when the load machines read the shards that they had skipped. That makes some 750 streams a node, each a goroutine that never waits. Go gives
each 10 ms in turn, so a heartbeat waits for seconds. The nodes' own histogram had no copy held for 8 s, which is why it never showed this.

It needs no overload. During a normal day on three nodes, 20 of `reweave tail --audit --from oldest --station X` ran for 15 s:

| | acknowledged meanwhile | slowest verdict | audit |
|---|---|---|---|
| Before, 27M meters at 30,000 a second | **Next to none** | 17.6 s | 434 verdicts and 79 readings late |
| Streams that are far behind take turns, one for each core; 9M meters at 15,000 | All, with a p99 of 0.7 s | 4.4 s | Passed |

Half the cores would spare the clean path more, but a live consumer that has fallen behind in an overload is such a stream too, and must catch up.

### The first readings made every table at once

The table of traces has a row for each session's, and grew as far as the row that a reading needed. The first readings come in any order, so each node made 2.2 GB in
its first second, inside `Apply`. Once new arrays were given their huge pages at once, at 7 ms each on these machines, that held groups up for longer than an election takes.
The rows are now made as meters are registered, which took 6 nodes' import from 61 to 74 s. 24 nodes were not run again. And a fleet whose readings cannot be predicted no longer gets an index of senders, which was 600 MB a node, made twice over.

### Left open

- One report in 60M was called `too_damaged`, though the auditor had it as undamaged. A report is held only if it fails its checks, and the auditor compares
  32 bits of a hash. Over the 60M damaged copies of these runs a collision has a chance of about 1 in 70. I found no other way, and did not reproduce it. [audit.md](audit.md#two-mislabelled-records) goes on from here.
- One share of one run ended with `ABORTED`: all 21 store the same roster, and it lost that race until its time was up.
