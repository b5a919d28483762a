# A pulse for many nodes, and what else grows with a cluster

A report should cost at most 1.15 times as much in a large cluster as on three machines. On 16 machines with 270M meters it took 45 µs, against 27 on three of the same kind. [On 24](270m-meters.md), system calls and the network's work were 27% of the cores.
**None of the changes below has been measured on separate machines by itself,** so their gains there are estimates.

## Counting on one machine

With 24 nodes on four cores and little load, the mesh was 24% of the CPU, wakings 15% and Raft 11%. With 12 nodes, one node made about 60 writes in a pulse, and each write to a peer brought a bare acknowledgement, since a link carries data one way.
I took that for the cause of the growth. **The profiles of the 16 machines showed that it is not.** These are µs a report in a regional storm, before any fault, from Go's profiler.

| purpose | 3 machines | 16 machines | added |
|---|---|---|---|
| The leader and the search | 3.9 | 9.6 | 5.7 |
| Second passes, with their unpacking | 0.8 | 4.0 | 3.2 |
| Applying | 7.5 | 10.1 | 2.6 |
| The collector | 0.4 | 2.4 | 2.0 |
| Handshakes, the roster and the cluster's health | 0.3 | 1.4 | 1.1 |
| Serving feeds and statuses | 1.2 | 2.1 | 0.9 |
| Packing and checkpoints | 2.8 | 4.4 | 1.6 |
| Admitting, and taking answers | 1.0 | 1.6 | 0.6 |
| **The mesh** | **0.9** | **1.4** | **0.5** |
| Stations' sockets | 5.0 | 4.7 | None |
| Raft, the log and the scheduler | 2.3 | 2.1 | None |

Write barriers added another 0.9 µs, within those rows. So most of the growth follows the fleet, with eight meters at an address and 10 GB on a node, and not the number of peers. The load machines were late in that run, which may be why stations dialled again.

## What was changed

| change | why | evidence |
|---|---|---|
| From ten nodes, a busy cluster's pulse is 100 ms | It leaves out 28% of the packets to stations and to peers, whose cost outside the process is in no profile | On three nodes, 100 ms [saved 15%](what-a-pulse-costs.md#much-of-the-cost-is-for-each-pulse). On 12 that shared four full cores, 308 µs a report against 366, in one pair |
| An overdue ping waits for the pulse, if the peer has had any write since the last | A pulse as long as the time between pings would often be a little late, and bring a third write for each peer | A test counts the writes |
| Above 5 GB of live heap, the collector's headroom may be a sixth of the excess | It had stopped at 384 MB, while marking grew slower and reports more | A trial heap of 10 GB was collected twice where it had been six times, and took 460 ms of CPU against 640. Its peak was 500 MB higher. Below 7 GB the headroom hardly changes |
| Outside an import, the limit on memory leaves the headroom mapped, if the machine has room | Go gives back what is free within 5% of a limit, and we had allowed only for the 3% at which it collects | The scavenger took 1.4% of a core on the average machine of the 16, which is about its most. The trial heap did not show that, and its faults only fell from 2,500 to 1,400 |
| A stream that begins at a feed's end is logged only from its first record, and the player's looks name one station | A node had logged 68 MB in 15 minutes, for streams that read nothing | A test |

The longer pulse adds up to 28 ms to a clean reading's wait, and more to a rebuilt one's. So it is not taken while a forwarder feeds a network server, and `--pulse 72ms` keeps the old one. It needs level 7, since a node of release 0.7 would fall out of step.

A later run of 24 machines had all of these, on hosts that withheld much of their time. Its nodes had less load and fewer meters, and second passes took 23% of its profile against 9%, so the shares are no fair pair.
The collector fell from 5.4% to 2.8%, write barriers from 2.0% to 1.1%, and the scavenger from 0.55% to 0.01%. Stations' sockets were 6.4%, against 8.0% on three machines beside it. The mesh was 4.7% against 2.3%.

## Not built

| idea | why not |
|---|---|
| One connection for both directions of a link, so that acknowledgements ride on data | By the counts, links have about an eighth of a large node's packets, and this saves under half of those. Every verdict on a peer rests on who dials whom |
| Answers that wait for the next pulse's write | A quarter of the writes to peers, so about 0.2 µs, for a pulse more on every receipt |
| Relays between groups of nodes | The whole mesh is 1.4 µs |
