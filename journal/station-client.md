# The station client

One station offers about 50 reports a second, and the load generator runs 1,800 or more in one
process. A report must reach another node within about a second of a failure, and the client must
not make an overload worse.

## Cost

A report is encoded once, into a reused buffer, and sits in one of several linked queues. A batch is
those buffers end to end. A station has two goroutines, one timer for sending and one that looks for
silence about once a second. A test holds this path to no allocation.

The figures for each transport and linger are in `docs/api.md`. In a profile at 10 ms, queueing,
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
