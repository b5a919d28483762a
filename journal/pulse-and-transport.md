# The pulse, and how stations talk

> Stations now do send in step with the pulse: see [a later entry](answers-and-the-pulse.md).

## Problem

A station offers about 50 reports a second, so a message holds one or two. At Fernmoor's load the cost
is therefore by the message and by the log entry, not by the byte. The targets pull against each other:
a p99 of 50 ms, and half of JetStream's CPU.

Unless said otherwise, figures are for 90,000 reports a second from 1,800 connections to three nodes of
4 cores on one quiet machine, as CPU of all nodes for each report.

## gRPC against bare TLS

Both are built, on one port, with the same messages.

| transport | CPU, three runs | p99 to the acknowledgement |
|---|---|---|
| gRPC | 69, 72, 70 us | 52, 69, 103 ms |
| Length-prefixed, polled | 45, 51, 49 us | 40, 43, 44 ms |

The second is the Go client's default. gRPC stays, since any language can speak it.

## Goroutines against polling

The first framed transport had a reader and a writer goroutine for each station (commit 96ee495; other
systems than Linux still do). On virtual machines reading, writing and waking them took about 0.55 of a
core on each node. Reports wait for the pulse anyway, so a node now takes the sockets out of Go's poller
and reads them all in a loop once a pulse: one system call a message, no wake-up, and one set of buffers
that stays in the cache. That came to 0.35 of a core. `crypto/tls` is kept, over a socket that returns
a temporary error when it is drained.

## One stroke against two

With a 5 ms tick a report waited three times: to be forwarded, proposed and answered. Each entry costs
about 55 us on each replica whatever its size, and 48 shards made 9,600 a second. Two strokes in 10 ms,
in step on all nodes by the wall clock, halve that.

I expected the same latency. On separate machines the median rose from 35 to 43 ms, though repair was
switched on in the same step: a commit there often misses the next stroke.

| pulse, linger | CPU | p50 | p99 |
|---|---|---|---|
| 6 ms, 5 ms | 63 us | 18 ms | 28 ms |
| 10 ms, 2 ms | 54 | 22 | 37 |
| **10 ms, 10 ms** | 51 | 28 | 41 |
| 16 ms, 10 ms | 42 | 38 | 51 |
| 30 ms, 10 ms | 35 | 61 | 80 |

These are single 10 s runs but for the last, and runs on different machines differ by a tenth. The
default is the cheapest that stays under 50 ms.

## Strokes by the clock against strokes by events

The table above says that CPU falls with the pulse, and the wait rises by twice as much, since each of
three strokes waited for the clock. Only the first has to. The second now starts when every living node
has said that its reports are sent, which costs five bytes in a write that was going anyway. The third
starts when the last shard has answered. The clock remains as a limit of half a period on each. The
two-stroke version is in commit d3a9ffb.

Three alternating runs of 10 s on a quiet machine:

| strokes | pulse, linger | CPU | p50 | p99 | delivery p99 |
|---|---|---|---|---|---|
| clock | 10 ms, 10 ms | 53, 56, 53 us | 29 ms | 43, 46, 45 ms | 52 to 55 ms |
| **events** | **20 ms, 10 ms** | 42, 45, 42 | 30 | 45, 46, 45 | 72 |
| events | 25 ms, 5 ms | 44, 42, 40 | 31 | 48, 48, 46 | 82 |
| events | 30 ms, 2 ms | 41, 39, 41 | 32 | 51, 51, 52 | 94 |

I had expected a short linger with a long pulse to win clearly, as the node reads a socket only once a
pulse either way. It gains 2 us for 6 ms, and more packets on every station's uplink. The price of the
longer pulse is delivery: a rebuilt reading takes one more pulse to be checked. Most of that came back
(72 to 58 ms) by waking consumers' streams after the third stroke, where they had woken just before the commit.

A roll call that simply remembers who has spoken since the last stroke has a trap. A node that is late
once is then counted in the next pulse before it has sent anything, and stays a whole pulse behind for
good. So each call opens at the last one's time limit, not at its stroke.

Runs of 10 s overstate the cost by about 5 us, because the nodes idle through the last copies' lag and hold.

## What did not help

| idea | result |
|---|---|
| 12 shards for 48 | 44 us against 45. I had thought that entries were the main fixed cost |
| 2 cores for 4, so that fewer threads spin | 44 us, and a p99 of 60 ms |
| 2 cores for 4, with the 20 ms pulse | 37 us against 43, three times, and a p99 of 65 to 72 ms against 45. So no governor of `GOMAXPROCS` was built |
| A timer slack of 0.4 ms, since the runtime's monitor thread was 5 to 9% of a node | 41, 39, 41 us against 42, 40, 43, and 1 ms more waiting. Not worth a program that executes itself again |
| A linger of 20 ms | 47 us |
| At most one write a millisecond to each peer (commit 0d2ea3b) | The mesh's own share fell from 15% to 10%, and the total not at all: 53 to 58 us against 52 to 54, alternately. p99 rose 2.5 ms |

## Where it stands

With the three strokes, [groups run in rounds](rounds.md) and [a cheaper report](cost-of-a-report.md), three
alternating runs of 40 s gave 34 us, against 47 to 49 for d3a9ffb and 50 for JetStream. Half was not reached at the default.

Reading stations and writing their receipts is now two fifths of a node, and over half of that is the kernel's TCP,
which on loopback also pays for waking the receiver. It is all cache misses on 600 cold connections: no function is over 1.2%.
Only fewer messages would cut it, and those cost waiting. A pulse of 80 ms takes 22 us, which is under half of JetStream's
at a p99 (114 ms) that is still below JetStream's (132 to 408). The default keeps the 50 ms.

I worked through two more ideas and built neither. Writing a receipt in the same pass as the next read would find the
connection warm, but adds 12 ms. Stations that send in step with the pulse would hide their linger, but only on a network
with no jitter, which real uplinks are not.

## As built

A station offers about 50 reports a second, so a message holds one or two, and waking a goroutine for
each would cost more than all the other work. A node therefore works once a pulse (`--pulse`, 20 ms),
in three phases:

1. It reads every station's socket, and sends each shard's reports to its leader in one message.
2. When all living nodes have done so, its leaders each propose one entry. They share one sync, and
   one write to each peer.
3. When all the shards have answered, it sends the receipts that are due. Nobody waits for an acknowledgement, so a
   station's are gathered for 75 ms, unless it is idle, busy or behind. Refusals go at once.

Pulses begin by [one node's clock](runs/thirty-minutes.md#the-pulses-were-out-of-step), which the others follow. No phase waits more than half a
pulse for a straggler, so a wrong clock costs at most one pulse. While reports queue for over 125 ms anyway, the pulse is 60 ms.
