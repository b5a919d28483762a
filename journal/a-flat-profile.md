# CPU, once the profile is flat

## Problem

The targets are half of JetStream's CPU, and 1,000,000 reports a second on three nodes of 4 cores. `perf`, with the kernel, on bc3c2d2:

| share of a node | 90,000 reports a second, at 26 µs | 900,000, at 9 µs |
|---|---|---|
| Applying entries, on three replicas | 18% | 31% |
| Reading stations | 18% | 9% |
| Receipts | 7% | 5% |
| The scheduler, and the runtime's monitor thread | 11% | 2% |
| Leaders | 10% | 17% |
| Packing feeds | 8% | 13% |
| Links between nodes | 7% | 4% |
| The search | 6% | 6% |

No function of ours is over 2.5%. At the usual rate, two thirds of the cost is that of working in small, cold batches, and only waiting makes those larger.
The waits have no room left: on separate machines a pulse of 25 ms took the receipts' p99 to 137 ms.

## Measuring on a busy machine

One binary cost from 26 to 48 µs within 80 minutes, as other work came and went on the other cores. So I compared within one run: the three nodes ran
different builds, and then changed places. Equal nodes differ by about 3%, so smaller gains cannot be told from none.

## Options

| change | a node's CPU, in each run | |
|---|---|---|
| Read the arrivals' cells and the rescues' hints ahead; `recvfrom` and `sendto` for stations, unknown to the scheduler; one system call for a link's TLS records | −9%, −4% | Kept |
| The heap on huge pages: advised | −3% | Lasting advice fills what the runtime gives back |
| The same, collapsed where it is full | −7%, −3%, −4% | Kept, and paced |
| A build guided by a profile | −2%, +1% | A cold build takes 155 CPU-seconds more |
| One poller for two | −3% | It lengthens every wait, like the next three |
| Rounds that get help after 4 ms, not 1 | +1% | |
| Both, and one search worker | −2% | |
| `GOMAXPROCS` of 3, or 2 | −11%, −6%; −10% | |

The first collapsing went as fast as it could. In a virtual machine whose host must find each new page, one collapse took 7 ms of CPU, and three nodes
spent 6 CPU-seconds in a run's first four seconds. It now rests 50 times as long as it works. So a short run on such a machine gains little from it.

`aes.NewCipher` allocates 512 bytes, four times a reading. With the collector that is about 2% at the usual rate and 5% at the peak. The standard library
cannot give a block a new key, and a cipher of our own was [refused before](cost-of-a-report.md).

Not packing the feeds while a node is strained would give 10 to 15% at the peak. It would also triple the disk's load just when that may be the cause
of the strain, and leave a storm's history without the filters that `explain` searches by. It is not built.

## Where it stands

Half of JetStream is missed. In runs of 12 to 30 s, on a machine that was never idle:

| µs a report | JetStream | bc3c2d2 | 5e6f5d9 |
|---|---|---|---|
| With the other cores lightly used | 43 | 26 | |
| With ten times more work than those cores | 51 | | 43 |
| Later, in turn | | 48 | 46 |
| Both at once, at 12,000 packets a second | | 55 | 54 |

So a short run gains at most 3%. On an idle machine, three runs each of e0e434d and 65b321f gave 39.1 to 41.1 µs and 39.4 to 40.2: no gain, though other changes lie between them too. And a crowded cache slows the nodes far more than it does the broker.

The million is not shown. With 6 cores for the player, bc3c2d2 took 830,000 to 910,000 reports a second at 2.6 cores a node, and the player was 2 s late.
On the crowded machine, nodes of 3 cores took 430,000 to 680,000, and got only 2.2 cores each: `--cores-per-node` confines the nodes, but does not keep
the player off their cores. Leave it 8 cores or more.
