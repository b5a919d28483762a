# The station client

One station offers about 50 reports a second, and the load generator runs 1,800 or more in one
process. A report must reach another node within about a second of a failure, and the client must
not make an overload worse.

## Cost

A report is encoded once, into a reused buffer, and sits in one of several linked queues. A batch is
those buffers end to end. A station has two goroutines, one timer for sending and one that looks for
silence about once a second. A test holds this path to no allocation.

The figures for each transport and linger are [below](#the-go-client-measured). In a profile at 10 ms, queueing,
batching and settling took 17% of the CPU and system calls 39%; most of the rest was TLS and the
scheduler. So the cost is per message, and a message holds only 1.5 to 2 reports. A linger of 30 ms
saves 12 to 30% more, but spends 20 ms more of the 50 allowed for an acknowledgement. gRPC costs
about half as much again, and three times the memory. A wish for 15 µs a report was not met.

## Failing over

A paused node accepts connections and then says nothing, so dialling one node at a time could stall
for a whole timeout. Dialling all at once would triple the handshakes just when a third of all
stations reconnect. The next node is tried after 250 ms, and each is retried at its own pace.

On `move` the old connection stays in use until a new one is ready. Stopping at once would leave a
gap, and would strand a station that can reach only that node.

## Refusals

The first version did just what each refusal said: wait, then resend. On separate machines at 612,000
reports/s that collapsed, with 5 million refusals and 70,000 acknowledgements a second, since each
station resent all that it held. One station on a fake clock (`station_storm_test.go`), in sends a report:

| | shards down for 110 s | disks full for 110 s | 3x overload for 60 s |
|---|---|---|---|
| resend all at the retry time | 460 | 55 | 218 |
| growing waits; after overload, restart from a window of 4 | 26 | 13 | 2.9 |
| growing waits; a halved window that regrows slowly, and starts at 64 on a new connection | 26 | 13 | 2.1 |

All three drain within 0.1 s of each other, because the first success of a refused report brings
back those on long waits.

That held only when all shards came back at once. After a three-way partition of 12 s they elect
leaders one by one, and a trial on separate machines saw reports wait 7 s past the heal: the first
success brought all back, most were refused again, and that could happen only once in 5 s. On the fake
clock, with outages of 12 and 40 s and shards returning over up to 3 s:

| | worst wait after the last shard returns |
|---|---|
| as it was | 16 s; 7.8 s for the trial's case |
| bring them back as often as once a second | 16 s, at a station with nothing new to send |
| cap a wait at a second for each 64 reports that wait | 8 s |
| both (chosen) | 0.9 s |

The figures in the first table did not change. With one shard dead and a passing trouble each second, sends a
report rose from 1.8 to 2.5.

The second row of the first table was not enough. Starved nodes answer mostly `SHARD_UNAVAILABLE`, or fall silent, and a
station that reconnected still sent its whole queue. In the overload fault test, acknowledgements
fell from 39,000 a second to under 700. With the third they stayed level at three times capacity in
three runs (7,400, 26,500 and 33,000 a second, as the nodes' share of a processor varied). Node
admission changed at about the same time, so the credit is shared. One earlier run of the third
failed, on a processor that other benchmarks were using too; its cause was not established.

`SHARD_UNAVAILABLE` cannot simply close the window, or one dead shard would hold up the rest. Each
such refusal takes back one acknowledgement's growth instead.

Live reports go oldest first, but those that have waited a second [give way](failover.md). Strictly newest
first would split a transmission's copies further apart, and was not tried.

## The client's rules

Live reports and backlog each have a window of reports in flight. It starts at 64 on a new connection
and doubles with each round trip. Holding back halves it, to no less than 8, and it then grows slowly for 2 s.
A report that is refused again and again waits longer than it is told, up to 16 s, until any refused report gets through.
While no more than 64 wait, none waits over a second unless it is told to.

| event | what the Go client does |
|---|---|
| A report is offered | Waits 10 ms (`Linger`) for others to share its message |
| A report has waited at the station for over 1 s | Sends newer ones first, so that in an overload some are still in time for repair |
| A report is over 10 s old | Treats it as backlog: sent after live reports, at most 1,024 in flight |
| 16,384 reports are pending (`MaxPending`), or three quarters of that for backlog | Returns `ErrFull` |
| The connection breaks | Resends on another node at once |
| The node owes an answer and is silent for 0.5 s | Connects to another node, and moves there once nothing has been acknowledged for 0.9 s. If the node speaks first, it stays, and does not connect early again for 30 s |
| It is silent for 0.9 s | Hangs up, and resends on another node. Both limits double while node after node is silent, since the uplink is then at fault |
| A receipt says `move` | Connects to another node, and keeps using the old one until the new one is ready. It then resends what the old one refused, and what it has not answered 0.3 s after its last acknowledgement |
| A node accepts a connection and says nothing | Tries the next one too, after 250 ms |

## The Go client, measured

Three nodes and the client on one 32-core AMD EPYC virtual machine, over loopback, while other work
kept it busy. For the faults they shared 4 cores.

    go build -o reweave ./cmd/reweave
    GOMAXPROCS=2 go run ./experiments/clients ./reweave faults
    GOMAXPROCS=4 go run ./experiments/clients ./reweave cost

The longest wait of any report, from its offer, with 600 stations and 10,000 reports/s. Each cell is
the range over ten faults, five with the data in memory and five on a shared disk. One pause on the disk
took 2 s and had the only refusals; the other nine took at most 1.18 s.

| a node is | until acknowledged | until read by cursors | until read by subscription |
|---|---|---|---|
| stopped | 0.11-0.21 s | 0.13-0.22 s | 0.16-0.24 s |
| killed | 0.20-0.45 s | 0.18-0.47 s | 0.20-0.48 s |
| paused | 1.04-1.96 s | 1.05-1.97 s | 1.06-2.01 s |

The client process's cost with 1,800 stations at 50 reports/s each, over two runs:

| transport | `Linger` | CPU a report | memory a station |
|---|---|---|---|
| framed | none | 26-32 µs | 26-29 KB |
| framed | 10 ms | 20-25 µs | 23-27 KB |
| framed | 30 ms | 17-18 µs | 25 KB |
| gRPC | 10 ms | 29-39 µs | 71-75 KB |

One consumer catching up reads 2.0 to 3.4 million readings/s by cursors, and 1.2 to 1.9 million by
subscription.
