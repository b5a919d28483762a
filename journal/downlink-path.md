# Getting the network server's answer to the meter

> The gathering of copies is superseded by [answers-in-time](answers-in-time.md).

**Problem.** The agent and the forwarder both speak to the network server in one gateway's name. The
answer must reach the real gateway, each frame should reach the server once, and a meter that
missed its answer must get another.

## What real servers do

Read in their source; neither was run.

| | ChirpStack (gateway bridge `4238596`, server `d77207cd`) | The Things Stack (`1d2182161`) |
|---|---|---|
| Downlinks go to | the source of the last `PULL_DATA` | the same |
| `PUSH_DATA` from a second address | accepted | accepted, unless `addr-change-block` is set; its default is 0 |
| Rate | no limit seen | over 10 datagrams in 10 ms for a gateway are acknowledged and then dropped |
| A confirmed retransmission | ignored, unless `skip_fcnt_check` | answered, up to the receive delay plus 11 s |

So the forwarder sends no `PULL_DATA`, and downlinks go to the agent with no routing in Reweave. The
rival, a forwarder that pulls and carries downlinks back through the cluster, needs a second data
path and stops joins whenever the cluster is down. The rate limit would have lost a backlog in
silence, so datagrams are packed and spaced. The ChirpStack row was a surprise: with its default, a
lost acknowledgement is never repeated, with or without Reweave.

## Who sends plain frames to the server

The first plan was that the agent keeps frames in the operator's address prefixes from the server,
and the forwarder delivers them. That has no safe default: with no prefix it swallows other
networks' frames, and a meter missing from the registry goes dark. It also puts the cluster inside
the 1 s receive window of meters that gain nothing from it. Now every frame with a good radio CRC
passes straight, and the forwarder skips those. Prefixes only save uplink traffic.

## A retransmission, or another station's copy?

The bytes are the same, and stations' clocks cannot be compared. Three signs remain:

1. One station's `tmst` times two of its own receptions exactly.
2. Copies arrive within 3 s. With a 5 s receive delay, a repeat arrives at least 4 s after them.
3. Meters change channel for each transmission.

`TestEachTransmissionIsForwardedOnce` sends 20,000 frames three times each, to five stations with
random counters and up to 3 s of lag. At a receive delay of 5 s, none is missed and none sent twice.
At 1 s, 242 of 58,023 are missed, where no answer would be in time anyway.

A repeat is held back while its shard's readings are behind. It would overtake the meter's earlier
readings, and the server would then drop those as too old.

The end-to-end test, with the first downlink lost and both copies of the repeat damaged, found a
fault in the cluster. The search remembered the first recovery without its standard frame, and
explained the repeat from that memory, so the forwarder never heard of it.

## Every gateway's copy

At first the server got one copy, the reading's own, which is the first to arrive: often the weakest gateway's, or a
ghost at 867.3 MHz and -100 dBm in place of 868.3 and -35. An earlier attempt, to send all of a rebuilt reading's
receptions, had failed because they carry no time: a gateway that heard only the meter's previous attempt was among
them, with a `tmst` whose window had passed.

| option | why not |
|---|---|
| The cluster waits for more copies before it delivers | Every consumer pays the wait, and a second commit |
| Send each copy as its verdict comes | A ghost goes first. ChirpStack deduplicates by frequency as well as bytes (`uplink/mod.rs`), so it becomes an uplink of its own, and the true one a retransmission |
| Gather for 300 ms from the audit feed, then send together | Chosen. Verdicts have times, and the cluster needs no change |

Both servers deduplicate for 200 ms, and verdicts are served up to 60 ms after readings; hence 300. An answer now takes
360 to 410 ms on one machine. At 30,000 readings a second with three copies each, 3.00 copies a reading arrived.
That benchmark first showed lags of 1.5 s, at times that grew by a quarter each: the mock server's slice was growing
under its lock. The same run called a healthy gateway ignored, since one burst of loss had counted once for each datagram.

The rest of the `rxpk` (channel, coding rate, fine time) had no place in a report. As JSON it would be 50 to 130 bytes.
The stock members have fields instead, 16 bytes or 37 with GPS, and only the unusual ones stay JSON. Nodes copy it
unread, so intake allocates nothing for it.

A copy from a gateway's buffer looks fresh, since gateways' clocks are not used, and it went out as a retransmission. The
forwarder cannot know a meter's latest counter after a restart, so the cluster now withholds the standard frame from
any older one. The forwarder checks the last 10 s as well, for a copy judged just before the next frame.

## A gateway that the server ignores

One unacknowledged datagram used to fail the whole group, and so stop every gateway. Queues by gateway mend the
sending, but a confirmation covers all before it, so each shard would still stop after 4,096 readings.

| option | why not |
|---|---|
| Confirm, and keep the waiting frames in memory | A crash loses them in silence |
| Read by cursor, and confirm the lowest | A restart repeats everything since the gateway went quiet, and nothing fences a second forwarder |
| Subscribe anew, which lists them as in doubt, and settle the rest | Chosen. It is true of them, durable, and what MQTT's failures did already |

The window of 64 datagrams counts from the newest one answered, not those outstanding, so that silent gateways do not use it up.
