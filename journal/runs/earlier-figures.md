# Figures from earlier commits

These were not measured again on today's product. Those of [releases 0.4 and 0.5](#releases-04-and-05) come last. Of the others, all but the disk's predate history, the packed feeds and the new admission, and are for `lean` with random payloads.
[performance.md](../../docs/performance.md) has today's.

| setup | machines |
|---|---|
| **one machine** | A 32-core AMD EPYC virtual machine. Three nodes on 4 cores each, over loopback, sharing one disk |
| **three machines** | AMD EPYC virtual machines of 8 cores, each node confined to 4, with separate load machines. The network is a tunnel with a round trip of 2 ms or more. Hosts are shared, and runs vary |
| **growth** | The same with 4 cores a machine, of which the tunnel and the kernel leave the node about 1.9 |

## The baseline against dec1867

One machine, three runs of each commit in turn (`benchmarks/run.sh baseline` and `steady`). The baseline is
the first whole system, which only splices; the other is dec1867.

| | baseline | dec1867 |
|---|---|---|
| **A storm everywhere, with a node killed** (20 s) | | |
| Transmissions with no clean copy, delivered within 10 s | 27.3–27.5% | **64.1–64.2%** |
| Airtime per delivered reading, against today | 0.88 | **0.76–0.77** |
| Acknowledgement p99 | 133–395 ms | 59–66 ms |
| Longest acknowledgement at the kill | 527–839 ms | 314–376 ms |
| Delivery p99 | 202–355 ms | 159–199 ms |
| Slowest verdict | 6.4–6.7 s | 5.2–5.3 s |
| CPU of all nodes, a report | 63–73 µs | 47–50 µs |
| **A normal day** (30 s) | | |
| With no clean copy, delivered within 10 s | 4.8–5.1% | **45.9–46.0%** |
| Airtime per delivered reading | 1.00 | 0.98 |
| Acknowledgement p50 | 22 ms | 31 ms |
| Acknowledgement p99 | 63–267 ms | 45–48 ms |
| Delivery p99 | 66–266 ms | 59–61 ms |
| CPU of all nodes, a report | 69–78 µs | 33–34 µs |
| Resident memory of a node | 3.3 GB | 3.6–3.7 GB |
| Import of 27M meters | 25–26 s | 25–26 s |

Nothing was wrong, duplicated, lost, late or refused. The same storm for 6 minutes, on the two nodes that were left,
recovered 64.2%, with p99s of 54 ms and 90 ms.

### Against the targets

One machine and single runs, unless a row says otherwise.

| target | measured | |
|---|---|---|
| p99 of 50 ms and 100 ms for 30 minutes, with flat memory | 46 ms and 61 ms, and 49 and 63 in the worst minute. Memory grew by 13 MB at most. The audit of 160M reports found nothing. It recovered 47.6%, at 43 µs a report on a busier host | met |
| The same on three machines | Not run on this commit. An earlier commit's best minute had 54 ms and 63 ms | **not shown** |
| With a node killed, no missed deadline and no drop in recovery | None missed. Storm: 64.2% with no kill. Bursts of 1.5x: 45.4%, and 45.3% with a kill | met |
| The busiest node's CPU in a storm within 15% of the mean | 1%. An earlier commit had 2% here and 17% on three machines, which was not explained or repeated | met here |
| At most 4 GB resident | As above; 4.0 GB in overload | met |
| At most 100 MB of waiting copies | By their limits. The live heap was 41–45 MB in a storm with noise and a kill, and 56–69 MB in a flood | met |
| Import in 3 minutes | As above | met |
| Restart in 20 s; rebuild from an empty disk in 3 minutes | 2.8 s and 4.6 s, under load, with a warm cache and a minute's history. A rebuild also copies the node's history, at about 400 MB/s | met |
| 2,000 exploding packets a second raise the p99 by under 10% | With 25% noise, delivery takes 61–62 ms with them and without, in two runs | met |
| Half of JetStream's CPU | [0.68 of it](#against-nats-jetstream) | **missed** |
| 600,000 reports a second | [Carried in three runs of three](#the-peak), with waits of seconds | **at the edge** |
| Level throughput past the limit | [Within 7% of its mean at 1.5 times that, and 17% at twice](#the-peak) | roughly |

### The peak

Three machines, commit 285e093, `--scenario normal`. Every audit passed. At 604,000 the load machines were on time;
above it they were up to 1 s late.

| offered, reports a second | accepted | in each 5 s | acknowledgement p50, p99 | recovered |
|---|---|---|---|---|
| 604,000, three runs of 60 s | 599,000–603,000 | 565,000–646,000 | 0.14–0.21 s, 1.1–6.4 s | 45% |
| 905,000, for 30 s | 666,000 | 623,000–710,000 | | 36% |
| 1,200,000, for 30 s | 622,000 | 553,000–725,000 | | 25% |

A report then costs 16 µs. In two of the three runs at 604,000, a backlog was growing at the end. In overload the
dear search is rationed and reports wait at their stations, so fewer are recovered within 10 s.

### Against NATS JetStream

One machine, 90,000 reports a second from the same 1,800 TLS connections with the same batching, and 2M
meters. Three runs of 40 s each, in turn (`DURATION=40s benchmarks/run.sh jetstream`, and `pulse`). JetStream 2.15.3 has
three replicas and `sync_interval: always`, uses its cheapest setting of one stream, and only stores the messages.

| | CPU a report | against JetStream | acknowledgement p99 | delivery p99 |
|---|---|---|---|---|
| JetStream | 49.5–49.9 µs | | 132–408 ms | |
| Reweave | 33.7–34.0 µs | 0.68 | 45–49 ms | 60–65 ms |
| Reweave with `--pulse 80ms` | 21.5–22.0 µs | 0.44 | 114–115 ms | 173–176 ms |

The default **misses** the target of half, and keeps the p99 under 50 ms. A longer pulse takes less than half and
still answers sooner than JetStream, but misses the targets for waits. Stations that use gRPC cost about 20 µs more.

### Repair

[recovery.md](../../docs/recovery.md) has the time that a search takes. Twelve nodes on one machine, in a storm with 25% noise
and a node killed, recovered 103% of what `sim score` does on the same log, at 3,000 packets a second: a light load
pays for deeper searches. Three at full load recovered 99.9% in a storm and 98% on a normal day. The target is 97%.

A storm's delivery p99 is 67–87 ms at full load. It is about 460 ms where over 1% of readings need the dear search,
which first waits for a clean copy: `lean` at 4,000 packets a second, and probably `strong`.

## Growth

Commit 47df392. Each node has 11.25M meters and 750 stations. The storm is regional, at 12,500 packets a second a node,
with a node killed, in single runs of 25 s. The limit is what was accepted of 171,000 reports a second a node, in two runs.

| nodes | storm: reports a second | recovered | acknowledgement p99 | limit: reports a second a node |
|---|---|---|---|---|
| 3 | 111,000 | 54.5% | 277 ms | 159,000–165,000 |
| 6 | 222,000 | 53.5% | 143 ms | 154,000–161,000 |
| 12 | 443,000 | 52.9% | 264 ms | 134,000–143,000 |
| 24 | 888,000 | 51.8% | 363 ms | 117,000–121,000 |

24 nodes carried 300,000 packets a second from 18,000 stations and 270M meters, with every promise kept. Nodes
peaked at 4.5–4.9 GB. The nodes' CPU limited every run.

Throughput for each node at 24 is 73–79% of that at 6, against a target of 75%. That is **not a clean pass**:

- Some of the 24 ran on machines of 8 cores, where the tunnel does not compete: six in the storm, and two at the limit.
- Three of four overloads of 24 nodes failed the audit for late verdicts. In two, only load machines that were seconds
  behind saw them. The third, with 110 verdicts of up to 11.3 s, is unexplained. Smaller clusters passed.
- Overload still causes up to 29 elections in a run.

## Disk, before the log and the tables were packed further

Bytes for each report on each replica, at 30,000 packets a second from 2M meters, on one busy machine. Both commits ran in turn on
the same seeds, for 70 s or in the storm 40 s. Writes are the block device's own count, with the file system's journal.

| | stored in the feeds (target 65) | written (target 150) |
|---|---|---|
| A normal day, 62d01fb | 193–194 | 349–357 |
| packed feeds, water meters | 64–65: **met** | 210, in one run: **missed** |
| packed feeds, random payloads | 70–72: **missed** | 191–201: **missed** |
| A storm, 62d01fb | 217 | 445 |
| packed feeds, water meters | 73 | 290 |

Radio details from stations add to these. Compressing and expanding take about a tenth of a node's CPU.

## Where the design stops

On paper, toward 1,000 nodes:

| at about | what gives | what it would take |
|---|---|---|
| A sixth as many nodes as shards | Leaders fall unevenly: 23 nodes carried a quarter less with 46 shards than with 138. A shard's work is on one core | Six shards for each node that the cluster will grow to, at most 1,024. They cannot be split later |
| 50 nodes | Strays gather by frequency and spreading factor: about 48 keys | A key that includes the region |
| 100 nodes | Any node takes any report. With some 400 reports a pulse for as many shards, each travels alone, and the saving from batches is gone | Stations that send to a shard's leader, or a tier of intake nodes |
| 300 nodes | Every node pings every other, and sends it a beacon, ten times a second: 6,000 messages a second each. A consumer holds a stream for each shard | Gossip, and merged streams |
| 1 billion meters | Routing uses the address's low 25 bits, so 30 meters share each. Every clean copy reads them all, and fails more tag checks than the risk budget pays for | Several clusters, by region or network id |

Meters in different regions never share a transmission, so the simple answer well before any of these
is one cluster for each region.

## Releases 0.4 and 0.5

The manual gave these until release 0.6. The frames are `lean`, and the setup is one machine unless a section says otherwise.

### A storm, with a node killed

`benchmarks/run.sh main` plays 30,000 packets a second from 27M water meters through 1,800 stations for 30 s. The meters send [real hourly totals](../../docs/recovery.md), and each has had two readings before.
A storm damages copies everywhere, and one node is killed after 10 s. `PROFILE` and `PAYLOADS` choose the frames and the readings.

These are three runs of release 0.5 with `lean` frames. Nothing was wrong, duplicated, lost or late. One run had 4,324 refusals among 2.7M reports, all of which were taken later.

| measure | result |
|---|---|
| Readings that had no clean copy, and were delivered within 10 s | 94.0 to 94.1% |
| Airtime for each delivered reading, against plain LoRaWAN | 0.69 |
| Wait for a receipt, 99th percentile | 168 to 589 ms |
| Wait for delivery, median | 76 to 84 ms |
| Wait for delivery, 99th percentile | 294 to 653 ms |
| Longest wait for a receipt around the kill | 0.47 to 0.63 s |
| Slowest verdict | 5.3 s |
| CPU of all nodes, for each report | 62 to 70 µs |
| A node's peak memory | 9.8 GB |

On release 0.4, `full` frames recovered 99.2% of water readings at an airtime of 0.68, and 72.2% of random payloads at 0.74.

[recovery.md](../../docs/recovery.md) has the shares for other profiles and payloads, and the time that a search takes.

### A surge, with a node lost

`METERS=2000000 RATES=90000 DURATION=14s KILL_AT=5s benchmarks/run.sh surge` plays three times that storm, with a quarter of all receptions being noise. That is 355,000 reports a second, which leaves the two surviving nodes little CPU to spare.
`FREEZE=1` freezes the node instead, and `CUT_OFF=1` cuts it off from its peers. These runs are of release 0.4, and refused no report.

| the node is | payloads | runs | longest wait for a receipt | recovered | delivery, 99th percentile |
|---|---|---|---|---|---|
| Killed | Water | 3 | 0.46 to 0.65 s | 93.5 to 93.6% | 0.63 to 0.88 s |
| Killed | Random | 3 | 0.55 to 0.62 s | 66.8% | 0.66 to 0.74 s |
| Frozen | Water | 1 | 1.07 s | 93.7% | 1.04 s |
| Frozen | Random | 1 | 1.28 s | 66.7% | 1.33 s |
| Cut off | Random | 1 | 1.02 s | 66.8% | 1.58 s |

On a machine that others slow down, [the same runs take seconds](../losing-a-node-in-a-surge.md).

With `RATES=270000 DURATION=25s KILL_AT=2s`, the two nodes are offered nearly three times what they can take, and [refuse whole transmissions](../../docs/overload.md#refusing-whole-transmissions).
In one run with water readings they delivered 96,000 to 108,000 a second, in each 5 s after the first.

### A normal day

`METERS=2000000 STREAMS=1 benchmarks/run.sh jetstream` plays 90,000 reports a second for 20 s. It sends the same messages to NATS JetStream, which has three replicas and `sync_interval: always`, and only stores them.

| three runs | Reweave 0.4 | JetStream |
|---|---|---|
| CPU of all nodes, for each report | 28.0, 28.2 and 28.5 µs | 53 µs |
| The same, against JetStream | 0.53, 0.53 and 0.54 | |
| Wait for a receipt, 99th percentile | 114, 115 and 115 ms | 106 to 144 ms |
| Wait for delivery, 99th percentile | 115, 116 and 118 ms | |
| A node's peak memory | 0.93 GB | |

Most of a wait is the node's [pulse](../../docs/architecture.md#the-pulse), which lasts 72 ms at this load. A smaller fleet gets a shorter pulse. If you would rather have short waits than spare CPU, start every node with `--pulse 20ms`.

An idle node uses 0.037 of a core, with its stations and a consumer connected (`METERS=100000 benchmarks/run.sh idle`, three runs).

### The most that three nodes take

`METERS=2000000 benchmarks/run.sh peak` raises a normal day's rate until the nodes refuse. At these rates the load generator keeps the machine's other 20 cores busy, which slows the nodes too.

Release 0.4 took 1,000,000 reports a second for 18 s with no refusal, and the 99th percentile of its receipts was 0.86 s (one run). It cannot sustain that on a slow host: offered 930,000 for 60 s, it took
730,000 to 900,000 at first and 400,000 to 800,000 once it was far behind, and refused up to a quarter of the reports (three runs).

So do not plan for more than 700,000 reports a second on three nodes of 4 cores. A report then costs 11 to 15 µs of CPU. Past the limit, stations keep what is refused and offer it again, and every promise holds.

### Disk

These are the bytes for one report on each replica, as `benchmarks/run.sh disk` measured them on release 0.4 or earlier. Writes are the block device's own count.

| payloads | stored | written |
|---|---|---|
| Water readings, [over 30 minutes](thirty-minutes.md) | 67 | 153 |
| [Random bytes](../bytes-on-disk.md) | 70 to 72 | About 170, calculated from a run of 3.4M meters |

Radio details from stations add to both. So does a shortage of CPU: a node that uses nearly all its cores writes its feeds uncompressed, at about 190 bytes a report, and compresses them afterwards if it can within ten minutes.

### Separate machines

These runs of release 0.4 used virtual machines of 4 cores and 16 GB, whose network is a tunnel that takes over one of those cores. Their speeds differ by up to a factor of two. [benchmarks/README.md](../../benchmarks/README.md#separate-machines) has the commands.

#### More nodes

Here the same 24 machines ran as eight clusters of 3, and as one of 24. Each node had 500,000 water meters, and 6,250 packets a second of a regional storm. Each column is one run of 16 s, with a clean audit and nothing refused.
A percentile is the median of those in each 4 s, with the worst in brackets.

| | 3 nodes | 24 nodes |
|---|---|---|
| CPU of all nodes, for each report | 40 µs | 56 µs |
| Wait for delivery, 99th percentile | 157 ms (166) | 185 ms (213) |
| Wait for a receipt, 99th percentile | 121 ms (138) | 190 ms (203) |
| Readings that had no clean copy, and were delivered | 92.4% | 92.3% |

So at this load, allow 40% more CPU for each report on 24 nodes. Most of that is the cost of having 23 peers.

On a normal day of 30,000 packets a second, three separate nodes had a 99th percentile of 145 ms for delivery and 130 ms for receipts, at 35 µs a report. That is one run of 20 s.

#### Growing under load

A cluster with 4M water meters [grew](../../docs/splitting.md) from 3 nodes and 12 shards to 12 nodes and 48 in 70 s, during a regional storm of 30,000 packets a second. Nothing was refused, and the audit was clean.
The longest wait for a receipt was 1.5 s. The stations stayed on the first three nodes in that run. [The journal](../twenty-four-nodes.md) has every run.

#### Long runs and large fleets

Twelve nodes of 4 whole cores import 270M meters in 171 s. The runs below are older than release 0.4, and had a pulse of 20 ms.

| run | result |
|---|---|
| [A normal day for 30 minutes](thirty-minutes.md), with 27M water meters on 3 nodes | The audits were clean, 90.6% of the readings with no clean copy were recovered, and memory stayed level. The 99th percentile of delivery was 30 to 60 ms longer than on one machine |
| [270M water meters on 12 nodes](../ten-times-fernmoor.md), in a regional storm with a node killed | The nodes took about 500,000 of the 888,000 reports a second, in 15.1 GB each. With 4 whole cores each they took all, with waits of 2 to 3 s, but starved load machines spoilt the audit |
| Overload on 24 nodes, against 6 | Each node took 74,000 to 78,000 reports a second, against 111,000 to 121,000 |

### A node returns as another is lost

In a storm, one of three nodes is away for 3 minutes, and returns as a second is killed. The nodes have 2 cores each on one AMD EPYC virtual machine, and each row is one run of release 0.4.

    METERS=12000000 RATE=10000 CORES=2 benchmarks/run.sh absence

| meters | packets a second | shards | every shard serves after | the node has caught up after | slowest verdict |
|---|---|---|---|---|---|
| 40,000 | 4,000 | 48 | 2.6 s | 7 s | 6.7 s |
| 4M | 8,000 | 48 | 2.2 s | 14 s | 6.3 s |
| 12M | 10,000 | 12 | 2.3 s | 19 s | 6.2 s |

### Splitting

This [splits](../../docs/splitting.md) three shards of 2.25M sessions, each of which is a twelfth of a fleet of 27M and takes a twelfth of its traffic:

    reweave sim run --profile lean --scenario regional-storm --payloads water --meters 6750000 --shards 3 --rate 7500 --cores-per-node 4 --duration 10s --split-at 3s

On release 0.4 the three splits took 3.3 s in all. The longest wait for an acknowledgement was 589 to 653 ms in three runs, two of them with `--earlier 0`. Nothing was refused, and the audits were clean.
A replica that is writing the shard's checkpoint at that moment needs fresh memory for the children, and [can take over a second](../dividing-a-shard.md).

### Tools

[At ten times their usual input](../tools-at-ten-times.md), no tool's CPU grew more than 12.4 times. Each figure is from one run of release 0.4 or earlier.
`explain` took 0.09 s, and an import of 10M meters took 96 s. A backlog of 3M readings took 14 s through `tail`. [forward.md](../../docs/forward.md) has the forwarders' speeds.
