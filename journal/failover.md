# Failing over from a cut link, a deaf node and a slow one

On [separate machines](runs/separate-machines.md), two faults missed the 1.5 s for a failover, and a node on
a bad network was not failed over at all. No timer was shortened to fix them. The time went on waits
in series, and on moving stations that need not move.

Figures are the longest wait of any station, mostly on the rig of `test/faults` with 48 shards and about 9,000
reports a second. The three nodes and all stations shared 4 cores of a busy machine, with data in memory,
so handshakes took longer than on separate machines. "Before" is d3a9ffb.

[one-verdict.md](one-verdict.md) has since replaced several of the timers below.

## One link cut

No election comes, since the third node defends both leaders. Both ends of the link therefore shut their
doors, and two thirds of all stations moved to the third node.

| step | ms |
|---|---|
| The mesh gives the peer up | 400 to 500 |
| The door waits, lest it be a handover | 300 to 400 |
| Stations dial, half of them first to the other shut node | 200 to 500 |
| Refused reports wait out their retry time | 50 to 150 |

| option | result |
|---|---|
| Shorten those waits | Not tried: the last two would stay, and the first two are what keep stations still under load |
| Move all leaders to the third node | Not tried: it would do three nodes' work |
| Relay everything in the mesh, Raft too | Not tried: a command could overtake its own earlier copy, and the cut would be hidden from `status` |
| Send reports and candidates by way of a node that reaches the leader (chosen) | 516 to 656 ms in six cuts, three of them one-way, with 600 stations. No refusal, and no station moves. Before: 1,277 to 1,477 ms with 300 |

A detour is harmless, so it starts after 350 ms. The go-between must have heard the leader after the
link fell silent; otherwise every dead leader's requests would be sent twice. Under a 1.4x overload with
all nodes on one core, 348 requests took a needless detour, about 0.3% of the reports. Commands take none,
because the go-between would repeat one that its caller had withdrawn.

## A node that sends and does not hear

I expected its keep-alives to be the cause. They last only until TCP stops sending, after 250 to 500 ms.
The larger part was in the client. Many stations do get the node's `move`, at about 550 ms, and once
they had a new link they gave the old one a fresh 0.9 s to answer. The others waited 0.9 s from the last
keep-alive, and only then began a handshake.

Now an old link has 300 ms from its last acknowledgement. A spare link is dialled after 500 ms of silence,
and used only when acknowledgements are 0.9 s overdue. So the limit for a silent node is as it was.
After a false alarm a station dials no spare for 30 s, since handshakes are what
[collapses a starved cluster](admission.md). The overload above dialled 3 spares and resent nothing.

Six runs with 600 stations took 976, 1,028, 1,065, 1,170, 1,234 and 1,438 ms; in the last, the machine's own
wake-ups took 93 ms. Before: 1,493, 1,835 and 2,253 ms with 300.

## Asking before refusing

The rolling restart's refusals came back beside 36 busy loops on the 4 cores, in one run of two.
The guesses had been a cold node, or an admission limit that starts small. The logs showed a *surviving* node
shutting its door. After a restart every group elects anew. The survivor had not yet heard the restarted
node, so it counted as cut off, and its peer's count of reachable shards, a beacon old, looked better than its own.
Reading the code gave a second way: a process that stalled for 500 ms woke to find every peer silent.

Now a count that is still changing strands nobody, and neither does the process's own stall. A node in
doubt first asks its stations to move, and refuses only 600 ms later. With the last two of those changes,
four runs under the same load had no refusal, which is too few to prove much. On the final code, no door shut in three more, but
**one of them failed** with 18 `OVERLOADED` refusals, 0.4 s before a restarted node was ready. Acknowledgements took up to 1.65 s
in that run. So the second guess was probably partly right: while every group elects anew on a starved machine,
more reports gather than the least limit of 2,048. That is not fixed.

That made a node cut off from its peers slower to leave, at up to 1,587 ms. It filled up and said
`OVERLOADED`; stations carried that retry time and a halved window to their new node, and took the refusals for
signs of life. With both mended, three runs took 843, 875 and 1,215 ms.

`TestNoNeedlessElections` beside 8 busy loops has no election and moves no door, but still has `OVERLOADED`
refusals. The nodes then have less CPU than the load needs, and refusing is right.

## A slow network

Each link now carries a probe ten times a second, behind the other messages, so a round trip includes the
waits for lost packets. The kernel's own estimate leaves those out, and stops at a proxy. A node steps aside
when the nearer half of its peers take over 80 ms, and four times as long as they do for a peer whose own figure is
under 50 ms. Time for which its own process was held up is discounted: a node that lacks CPU would only overload the others.

With 100 to 200 ms of delay and 10% loss on all that one node sends, for 20 s:

| | first two seconds, ms | the rest, ms |
|---|---|---|
| Before | 2,889 | 5,430 |
| Its stations leave, and it tries to hand over | 1,997 | 1,661 |
| It also steps down when the handover is late (chosen) | 1,562 and 1,453 | 127 and 172 |

A handover had 300 ms to finish, which such a link never allows. The node was fit again 5 s after the network
was, in one step. Each relapse doubles that time, since shedding its work may be what cured it. Its door stays open, because a
station may be able to reach no other node.

The first version failed when all links slowed at once: one node stepped aside on its peers' last good beacons. A
beacon now counts only once an echo proves that it was sent after the trouble began.

Nothing moves with 20 to 40 ms and 2% loss on all nodes. With 100 to 200 ms on all, nothing steps aside, but the
cluster does not keep up, as it did not before: an acknowledgement takes longer than the 0.5 s of work that
admission allows, and with 10% loss as well the groups lose their leaders.

## After a partition

The waits of over 7 s were the client's growing retry times, which had been [cut](station-client.md) after that run.
Seven repeats, with up to 90,000 reports waiting, were all clear 2 to 3.75 s after the mending. Up to 1 s of that
was TCP waiting to repeat a SYN, so attempts to reach a peer now overlap, and four more took 1.5 to 2.25 s. I also tried putting off, rather than
dropping, a second hastening within a second: the worst of 300 outages on the fake clock went from 1.04 to 1.01 s, and I left it out.

## On the final code

| `TestFailover` and `TestLossyNode` | ms |
|---|---|
| One link cut | 549, 608, 636 |
| Hears neither peers nor stations | 962, 971, 972 |
| Cut off from its peers | 658, 659, 686 |
| A slow, lossy node | 1,409 in the first 3 s, then 68 |

Of ten pauses in `experiments/clients`, nine took 1.04 to 1.14 s and one 1.96 s. That one was on a disk shared
with other work, at a load of about 50; its cause was not established.

## Fresh reports first

In a lasting overload a station's queue stood at the full 10 s. Reports that have waited a second now give way to newer
ones. Each row is one pair of 24 s runs, whose capacity varied by a third with the machine.

| offered, over capacity | recovered in time, before and after | median acknowledgement, s |
|---|---|---|
| about 1.1 | 34%, 29% | 1.0, 0.8 |
| about 1.3 | 17%, 15% | 1.6, 1.3 |
| about 1.5 | 4%, 10% | 6.0, 1.4 |

So it gains only once the queue has had time to fill, and may cost a little before. The reports that give way wait until
the overload ends. On the fake clock, in a minute at 1.4 times capacity, the share of acknowledgements for reports
over 1.5 s old fell from 90% to under 10%.

## A killed node, and the client's cost

Neither was improved. The worst wait after a kill was 280 to 440 ms with 450 stations, and 130 to 290 ms with 24,
so handshakes are the smaller part. Yielding in place of the turnstile's sleep gained nothing.

| part | ms |
|---|---|
| The killed process takes this long to end, and peers learn of it only then | 66 to 79 at 350 MB, 154 at 1.5 GB |
| Elections | 30; 110 in one trace, probably because one survivor asked before the other knew |
| Handshakes | 0.8 of the client's CPU each |

With 1,800 stations, two thirds of a station's CPU is TLS and the system calls under it, once for each message.
Sending in step with the nodes' pulse would save few messages at 50 reports a second, by arithmetic, and needs a right clock.

## A large node is slow to die

At 27M meters a kill's failover had risen from 0.5–0.9 s to 0.9–1.7. I held an idle connection to the victim, and timed its end from the kill:
518 ms, against 259 for 62d01fb. `perf` showed one thread in `exit_mmap` for all that time. Linux frees a process's memory before it closes its files,
so until then peers and stations see only silence. The rest, 0.3 to 0.6 s of elections and handshakes, was about the same in both.

Size was only part of it. Those two runs give about 150 ms for a GB on small pages, and 50 on huge ones. The node had 2.3 GB on small pages, and 62d01fb 0.8.
An import's tables mostly land in memory that garbage has used, which is too late for a huge page, and collapsing was paced for a node that serves: it needed minutes to catch up.

| option | result |
|---|---|
| Discard a new table's pages, and touch them again as huge ones | Not built. It leaves each chunk's ends, a fifth of all, and works inside `Apply` |
| Have another thread or process hold the memory, or watch for the death | Not built. Which thread leaves last is chance, and a process that shares memory needs assembly |
| Collapse without rests, always | 238 ms, in one run. It would also take a core in a surge, or at a restart |
| **Without rests while meters are imported, past 1 GiB** | Below. Only full pages are now collapsed, where seven eighths was enough |

Three pairs in turn, with 27M meters, `lean`, random payloads and a storm of 12,000 packets a second for 16 s. Three nodes with `GOMAXPROCS=4` shared 6 cores with the player, on a crowded machine.
"After" also has both changes of [the second attempt at CPU](winning-back-cpu.md#a-second-attempt), though the timers' slack was not kept. Recovery was the same, and every audit clean.
An earlier pair with the collapsing alone, on 2 cores a node, had failovers of 1,279 and 691 ms, of which 628 and 138 until the sockets closed.

| | before | after |
|---|---|---|
| On small pages, GB | 2.1, 2.0, 2.1 | 1.0, 1.1, 1.0 |
| Until the sockets closed, ms | 552, 401, 500 | 135, 247, 205 |
| Failover, ms | 929, 1,152, 875 | 512, 849, 532 |
| Receipt p99, ms | 512, 554, 512 | 195, 448, 160 |
| CPU, µs a report | 91, 94, 81 | 85, 93, 86 |
| Import, s | 53, 61, 60 | **69, 64, 65** |
| Peak memory, MB | 5,629, 5,672, 5,637 | **5,763, 5,714, 5,743** |

So the import pays, at least where cores are short. I did not find why the peak is higher. The gain is for the minutes after an import, since paced collapsing should get there in the end.
With water readings, where memory is tightest, one run of the kept code at 15,000 packets a second peaked at 6,287 MB of the 6,500 allowed. It recovered 94.1%, and failed over in 840 ms.

## In the replicas' simulation

The longest wait for an acknowledgement after each fault, over 1,000 simulated runs with a 1 ms
round trip and a 2 ms fsync (`-run 'TestFailover' -seeds 30000 -v`). About 100 ms of each figure is
the simulated clients' own pace.

| the leader is | median | worst |
|---|---|---|
| stopping by plan | 106 ms | 169 ms |
| killed, perhaps returning on an empty disk | 119 ms | 303 ms |
| paused, without power, cut off, or unable to send | 631 ms | 715 ms |
| restarted before anyone notices | 232 ms | 785 ms |
| unable to receive | 839 ms | 1,013 ms |

## A bad network, as built

| a node finds | it does |
|---|---|
| Its link to a leader silent for 350 ms, while another node reaches every leader | Sends reports and candidates by way of that node. No station moves. Commands take no detour, and neither end is ready while the cut lasts |
| No peer | Asks its stations to move, and refuses their reports 0.6 s later |
| Round trips over 80 ms to the nearer half of its peers, and four times those of a peer whose own are under 50 ms; over 1 s, of any peer | Gives up its shards and stations within 3 s, with an alert in `status`. It takes them back after 5 s of good round trips; each relapse doubles that, up to 160 s |
