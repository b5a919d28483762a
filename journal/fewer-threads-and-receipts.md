# Fewer threads and receipts

A report cost about 41 µs in the main job of 860b9b12, and some 45% of that went in moving and storing bytes. The goal for that part was half.
**It was not reached.** Fewer threads and a calm monitor gave most of what was gained. Fewer receipts were built, and left out for the sake of failover.

## Where the time went

These are shares of the nodes' CPU by `perf`, kernel included, on an idle AMD EPYC virtual machine with three nodes of 4 cores. The main job had 2M meters.
Each sample counts once, for the first purpose on its stack that fits.

| purpose | main job, % | overloaded storm, % |
|---|---|---|
| Receipts | 7.7 | 1.6 |
| Reading stations' sockets, with TLS | 3.9 | 2.0 |
| Decoding, admitting and refusing | 1.8 | 2.7 |
| Taking the leaders' answers | 0.8 | 1.2 |
| The mesh, in and out | 4.0 | 3.0 |
| The log | 2.3 | 1.6 |
| Raft, and a leader's requests | 4.0 | 3.2 |
| Packing feeds | 5.6 | 0 |
| Writing them | 1.3 | 1.2 |
| Second passes, which unpack them | 4.6 | 0 |
| Serving them | 3.0 | 2.5 |
| Go's scheduler | 4.9 | 0.6 |
| Go's monitor thread | 1.0 | 1.5 |
| The collector | 1.4 | 4.4 |
| Collapsing the heap into huge pages | 1.4 | 0.9 |
| Timers and the rest | 1.1 | 0.6 |
| **This part** | **48.8** | **27.0** |
| Applying, tidying tables, checkpoints and fitting | 26.4 | 32.8 |
| The leader's checks, and the search | 24.9 | 39.9 |

The readers that unpack feeds from the disk were second passes, still owed for the readings before the run.
In an overload the refused reports cost little: all of intake is 7.5%. What is left of this part there follows the bytes, so nothing here can give 1.6 times the reports.

## What each change gains

Whole runs differ by a tenth on these machines. So a change within one node was tried on one node of three, in the same run.
Those runs had a third of the main job on four shared cores, at the same rate for each station.

| change | how it was measured | without | with |
|---|---|---|---|
| The poller reads eight stations' TLS keys, buffers and streams ahead | Samples in sockets and admission, of about 7,600 in a node | 953 | 856 |
| A receipt covers two pulses (left out) | The same run | 856 | 770 |
| And TCP's acknowledgement is left to the receipt (left out) | Samples in sockets, of about 6,900. With a receipt in every pulse they were 715 | 594 | 498 |
| A placeholder keeps Go's monitor calm | The monitor's wakings a second, and its % of a core | 1,363, 3.6 | 224, 0.8 |
| Packing in one pass, with frames compared by words | ns for a verdict and a reading, from a storm's feeds with cold caches, best of 40 | 319, 620 | 263, 486 |
| Columns are transposed with AVX2 | The same, two runs in a quieter minute | 243 to 272 | 249 to 260 |
| A consumer's TLS records go in one write, and the mesh copies a large message once less | Shares of a profile | | Nothing that could be seen |

**Half of the receipts at first saved almost nothing.** A message that gets no answer within 40 ms makes Linux leave its "ping-pong" mode, and each read then sends a bare acknowledgement.
Clearing `TCP_QUICKACK` before such a read mends that. The acknowledgement that the kernel's timer still sends in every second pulse is charged to no process, so the machine gains less than the node does: five packets in two pulses, where there were six.

The next table is from a machine that ran nothing else. Two clusters of 3 x 4 cores ran side by side, each with 1M meters and 90,000 reports a second of a storm for 16 s. "First" has the reading ahead, the receipts without `TCP_QUICKACK`, and the packing in one pass.

| three runs each | µs a report | delivery p99, ms | receipts p50, p99, ms | peak MB |
|---|---|---|---|---|
| 860b9b12 | 50.4, 46.1, 46.1 | 182 to 185 | 79, 135 to 149 | 1,027 to 1,113 |
| First | 49.4, 45.8, 45.7 | 183 to 186 | 117, 205 to 219 | 1,083 to 1,239 |
| And at most three threads, in place of seven | 43.8, 42.6, 41.0 | 185 to 186 | | 1,085 to 1,239 |
| And at most two | 43.6, 42.6, 41.1 | 199 to 202 | | 1,016 to 1,253 |
| And a build guided by a profile | 43.3, 45.5, 39.2 | 182 to 183 | | 1,023 to 1,077 |
| And rounds that get help after 4 ms | 47.8, 44.0, 43.1 | 186 to 188 | | 1,079 to 1,168 |
| And a timer slack of 0.5 ms | 46.9, 45.5, 44.3 | 183 to 184 | | 1,065 to 1,151 |
| And the whole heap on huge pages | 47.6, 46.6, 41.2 | 182 to 185 | | 1,455 to 1,523 |

The governor had only three steps, and a burst of 100 ms gave a node seven threads for 2 s. It now has a step for each core, and gives one up after 0.5 s. A change of leader brings all of them at once.
Fewer threads gain more than the scheduler's whole share, so some of the gain must be warmer caches. That is inferred.

The second trial killed a node after 12 s. All but its first row have the cheaper applying and searching of the same day too, and receipts for two pulses. "Steady" is from 2 to 12 s.

| three runs each | µs a report | steady | delivery p99, ms | failover, ms | peak MB |
|---|---|---|---|---|---|
| 860b9b12 | 50.7, 43.2, 44.0 | 48.4, 43.6, 41.8 | 182 to 189 | 305, 234, 242 | 1,186 to 1,237 |
| Without the placeholder | 39.4, 37.1, 40.1 | 36.1, 33.7, 34.7 | 169 to 172 | 314, 292, 303 | 1,112 to 1,179 |
| With it | 34.8, 33.7, 35.0 | 34.1, 31.9, 30.7 | 169 to 173 | 312, 293, 303 | 1,127 to 1,252 |
| And a build guided by a profile | 34.9, 36.3, 33.8 | 32.5, 32.9, 31.1 | 171 to 173 | 314, 292, 361 | 1,117 to 1,190 |
| **Or at least three threads, and not two** | 31.2, 39.7, 33.9 | 29.5, 35.6, 31.9 | 163 to 170 | 327, 295, 348 | 1,136 to 1,381 |

With two threads, a normal day's delivery took 142 to 148 ms at p99, against 130 to 139. The third costs nothing that these runs could show, so it stays.

**The guided build is left out.** It seemed to save 5% in the first trial, where it twice ran beside the cheapest variant. In the second it saved nothing, as [before](a-pulse-that-follows-the-load.md#what-did-not-help), and it compiles everything once more.

**Receipts for two pulses are left out too.** They save about 3%. I had thought that going by a report's age would leave failover as it was, since a report that has waited is answered at once.
But a node dies with reports that it has stored and not answered, and their stations wait for the whole failover on top. No reading comes later, but the longest wait for a receipt grew by about 60 ms, and the usual one by 40.
`experiments/receipts/trial.patch` has them, with `TCP_QUICKACK`, and applies to the commit that added it.


## As built

These have all of that day's changes, with two clusters side by side as above. Each cell has two runs, and every audit was clean.

| | release 0.7 | now |
|---|---|---|
| The storm with a kill, µs a report | 49.8, 48.9 | 36.5, 33.5 |
| Its delivery p99, ms | 185, 186 | 168, 165 |
| Its failover, ms | 241, 339 | 284, 268 |
| Its peak MB | 1,350, 1,346 | 1,235, 1,297 |
| Five replicas on 5 x 2 cores, at two thirds of the load, µs a report | 81.0, 85.3 | 61.0, 57.9 |
| Their failover, ms | 255, 185 | 240, 221 |
| A normal day, µs a report, where JetStream with one stream took 49.0 and 49.5 | | 31.6, 32.9 |

So a normal day costs 0.65 of JetStream's, and the target of 0.4 is missed. In the second trial 860b9b12 cost 0.71 of it. Those normal days began without waiting for the import's second passes.

This is the first table again, in µs a report over eight steady seconds of one cluster with 2M meters. The two profiles are from different machines of one kind, so a row's difference of a quarter means little.
The second passes went by a change of their own.

| purpose | 860b9b12 | now |
|---|---|---|
| Receipts | 3.4 | 2.8 |
| Reading and admitting | 2.5 | 2.5 |
| Packing and writing feeds | 3.1 | 2.9 |
| Second passes | 2.0 | 0.0 |
| Serving feeds | 1.3 | 1.0 |
| The mesh, and answers | 2.2 | 1.1 |
| The log | 1.0 | 1.3 |
| Raft, and a leader's requests | 1.8 | 1.0 |
| Go's scheduler and monitor | 2.6 | 1.2 |
| The collector, huge pages and the rest | 1.7 | 1.3 |
| **This part** | **21.7** | **15.1** |
| All | 44.4 | 28.4 |

## Go's monitor

The monitor naps for 20 µs at a time after each system call that finds it asleep, and a waking costs 25 µs in a virtual machine. These are single nodes in two runs, at a third of the load.

| option | wakings a second | % of a core | why not |
|---|---|---|---|
| As it was | 1,363 to 1,519 | 3.6 to 4.1 | |
| A timer slack of 0.5 ms | 981 | 3.1 | It gains little |
| Of 2 ms | 443 | 1.0 | Every thread inherits it, and so does every timer |
| `GODEBUG=schedtrace=2000000000`, under which it never sleeps soundly | 151 to 185 | 0.4 to 0.5 | The node must execute itself again. By the runtime's source, a panic then lists every goroutine, and a stray line reaches the log every 23 days |
| **A goroutine that sleeps without telling the runtime** | 224 | 0.8 | |

The placeholder runs only while the node has more than one thread and fewer than all. So an idle node, an overloaded one and a failover are as they were.

## What did not help, or was not built

| idea | finding |
|---|---|
| Syncs 4 ms apart, and rounds that flush after 5 ms | In one pair on shared cores, the log, links, scheduler and feeds' streams went from 0.93 of applying and leading to 0.90 |
| Packing once, on the leader | [It saved 2%](a-cheaper-apply.md#packing-once-built-and-left-out) with the dearer packer, and doubles the bytes between nodes. Not tried again |
| Packing only records that outlive a few minutes | All do, since history is kept for a day. It would only move the cost out of a short benchmark |
| A receipt for three pulses | Not built. By the figures above it would save 1% more, for 72 ms more of waiting |
| The log past the page cache | Not built. The profile gives the page cache about 0.5% |
| A process that shares the node's memory, so that a killed node's sockets close at once | Not built. It should save [the 110 to 280 ms](losing-a-node-in-a-surge.md) in which the kernel frees that memory, but operators would see two processes of a node's size |
| Writes to peers by the goroutine that flushes | Not built. By the count of wakings it is worth under 1% |

## What stands in the way

The largest purposes left are the kernel's work for one message of each station in each pulse, which only a longer pulse would cut, and packing on three replicas, whose profile has no function over 8%.
