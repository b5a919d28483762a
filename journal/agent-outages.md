# The agent when its disk or the network server fails

## A stalled disk

**Problem.** With the spool's write blocked, the agent stopped answering after 66 datagrams, joins and
downlinks included. A queue of 64 stood between the UDP loop and the outbox, and the loop waited on it.

| option | result |
|---|---|
| Drop what does not fit the queue | Relaying goes on, but readings are lost while the cluster is up and willing |
| A longer queue | Only later. Acknowledgements also took the lock that the disk held |
| Offer first, and write on another goroutine | Chosen. A report that is answered before its turn is never written, so a stall of any length costs nothing while the cluster is up |

Two more waits turned up on the same path: the log, which on a gateway shares the flash, and opening the
spool. Lines are now queued, and dropped if need be, and the agent listens before it opens the spool. The test
makes a segment a named pipe, which blocks a read as a hung disk does.

## The network server's outage

**Problem.** The agent acknowledges each `PUSH_DATA` itself. A gateway that buffers unacknowledged frames
therefore never did, and `plain` frames from an outage never reached the server.

The small fix is to pass on the server's acknowledgements instead. It was rejected on reading `lora_pkt_fwd.c`:
the forwarder stops fetching from the radio for up to 100 ms for each missing `PUSH_ACK`, and with
`autoquit_threshold` it exits when `PULL_ACK`s stay away. A buffering gateway would also hold back `lean` frames. Each
makes readings depend on a server that they do not need. Passing on only `PUSH_ACK` would miss a gateway that goes by `PULL_ACK`.

So the agent stores and forwards, with a second instance of the outbox that it already had. Frames still go
at once, and are spooled only after 2 s without an answer. Three details:

- The resend waits for an answer to an empty `PUSH_DATA`. Otherwise a server that hears but whose answers are lost would
  get each frame again and again.
- Joins are not kept. A 1.0.x server may accept an old join, and replace the session that the meter has made since.
- A lost `PUSH_ACK` now causes one repeat, which the server knows by its counter.

## Frames with no radio CRC

These all went to the cluster alone. A standard frame of 55 bytes cannot be told from a damaged `lean` one, so the
rule errs towards the server: a frame passes if its first byte is one of LoRaWAN's five uplink headers and it is not an
intact frame of ours. By that count about 2 in 256 damaged frames pass too, and fail their MIC.

At first it was 3, and a run on separate machines showed why that was wrong: the network server got a frame that began with 0xe0, and a proprietary
frame has no MIC to fail. Such a frame now passes only if no meter of the fleet has its size. That one was intact, so "ours" must also cover lengths
that the agent has yet to learn. Keeping tables for every size that noise brings would take about 100 MB on a gateway, so they are built and dropped, in 1 to 4 ms, for the few frames that look standard.
