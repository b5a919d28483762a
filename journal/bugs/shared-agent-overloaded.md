# An outage of the cluster makes a shared agent lose frames

**Problem.** With 500 gateways on 2 cores and the nodes frozen for 20 s, frames were lost, and nothing counted them. The socket's drops in `/proc/net/udp` matched the loss. The spool lost none.
They came in two bursts: 10 s into the outage, when every outbox begins its disk work, and at its end, when about 1,500 handshakes go on at once.
Go's run queue knows no priority, and the socket's buffer holds under half a second.

Each figure is one run of `benchmarks/shared` for 36 s. The machine's load was 50 to 480 on 32 cores, and the agent often got little more than one of its two. So the figures are rough, and do not tell the steps well apart.

| step | lost at 15,000 a second, % | at 25,000 |
|---|---|---|
| Before | 14.5, 20.8, 14.1 | Not run |
| One reader that only fills a queue. Backlog gives way to that, and is not read while the cluster is silent | 3.7, all at the outage's end | Not run |
| Also at most 16 handshakes with a node at once | 0.09 | Not run |
| The same, but second opinions take no turn, since one that waited would be given up. **Kept** | 1.3, 0.7, 0.7 | 1.5, 2.3 |
| Also four of Go's processors for each core | Not run | 7.6 |

Peak memory fell from 690 to 740 MB to about 630 MB. The last step ended the socket's drops, but the agent then fell 29 s behind and its queue overflowed. Why was not traced.

**More sockets.** The reader was still held up now and then, and Go has no way to put it first. So the agent now has 16 sockets with `SO_REUSEPORT`, each with its own buffer and reader. The first is bound without that option, so a second agent at the same address is still refused.
These runs are as above, but the agent got 1.4 to 1.8 of its 2 cores. The two versions took turns.

| sockets | frames a second | frames lost | longest relay, s | peak memory, MB |
|---|---|---|---|---|
| 1 | 15,000 | 0 | 0.7 | 621 |
| 16 | 15,000 | 0 | 1.4 | 705 |
| 1 | 25,000 | 0, 8,383, 7,908 of 900,000 | 4.2, 3.2, 3.9 | 800, 805, 783 |
| 16 | 25,000 | 0, 0, 0 | 2.1, 2.6, 2.0 | 871, 820, 790 |

In the one run at 15,000 the median relay rose from 0.4 to 1.0 ms. The CPU did not change measurably.

**The overflow.** What the queue has no room for now goes to a spool of raw datagrams, and is served at about 2,500 a second once the agent has caught up. Reusing the spool gave it dating, limits and checks with no new encoding.
Newer frames go first, since serving all in order would lose every join until the disk was empty. One run each, with 500 gateways at 32,000 frames a second on one busy core for 40 s:

| | frames lost, of 1,280,000 | longest relay, s | peak memory, MB |
|---|---|---|---|
| Before | 485,437 | 56 | 768 |
| With the overflow | 85,016 | 386 | 781 |

Where the rest were lost was not traced. The overflow is not synced, and what a reboot leaves in it is counted as lost, since a gateway's spool cannot mark one report's time as a guess. Its tests are in `internal/station/overflow_test.go`.

**What remains.** An agent that cannot even read and store its datagrams in time still loses frames. That loss is counted, and is the known issue `shared-agent-overloaded`.
Starting the outboxes' disk work at different times was not tried, and might shorten the delays. Writing several reports at once would save only about 3% of the CPU, by a profile.
