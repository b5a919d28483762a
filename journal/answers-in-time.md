# Sending a frame to the network server as soon as it verifies

**Problem.** The forwarder gathered each frame's copies for 500 ms. With a receive delay of 1 s, a server that collects for 200 ms and a round trip of 250 ms, no answer made RX1.
`benchmarks/answers` reproduced that on ca0658d6: 535 ms from the agent to the server, none of 486 confirmed frames in RX1, and 98% in RX2, after a wasted downlink each.

## What the servers do with a later copy

Read in ChirpStack `fbdd5bf7` (`uplink/mod.rs`, `uplink/data.rs`) and The Things Stack `24f72ab29` (`grpc_gsns.go`, `redis/uplink_deduplicator.go`). Neither was run. Both know a copy by its bytes, frequency and data rate.

| after the first copy | ChirpStack | The Things Stack |
|---|---|---|
| Under 200 ms | It can be chosen for the downlink | The same |
| Under 400 ms | It is dropped in silence | It is dropped |
| Under 1.2 s | It is logged as a retransmission, and delivered again if counters are not checked | It is dropped |
| Later | The same | It is answered as a retransmission |

So a copy may follow the first for 350 ms, which leaves 50 ms for the network. Copies after 200 ms are sent too, since an operator may have set a longer window.

## Options

| option | result |
|---|---|
| Gather for a shorter time | Any wait is added to the server's own 200 ms, for nothing: the server gathers anyway |
| Send only confirmed frames at once | An unconfirmed frame has receive windows too, for MAC commands and queued downlinks |
| Send the reading's copy at once | A ghost can then go first, and the server answers on the wrong channel ([downlink-path](downlink-path.md)) |
| Send once the reading's own verdict has come, or after 40 ms | Chosen. A ghost ends when its frame does, so both are in one datagram, one entry and one batch of verdicts. A repaired reading has its copies with it, and does not wait |

If a gateway does report a ghost in an earlier datagram, the true reception follows it. The server then sees just what it sees of an unmodified meter.
`TestTheServerGetsEachGatewaysBestCopyOfTheLatestFrame` had the ghost in a datagram of its own, which only a wait can pass. It now has both in one, and a unit test has the other order.

**A reading that is held up.** Verdicts can overtake their reading, and a later copy's verdict looks like a retransmission's. The old wait hid that for 500 ms, and sent the frame twice beyond it.
Now the reading takes over the delivery that its copies began, so the frame goes once however late the reading is, up to 3 s.

## The benchmark

Every station has a whole agent, in one process. The backhaul's delay lies between the mock packet forwarder and the agent, because a delaying proxy for 1,800 TLS links would cost as much as the nodes.
So it does not show how a long round trip affects the agent's link to the cluster.
Its first run sent 6,048 downlinks for 486 frames: the forwarder was also given the readings that prime the meters' history. Those are now confirmed first.
