# A network server gets frames at a fixed pace, and a spool at what is spare

**The problem.** Backlogs lost up to 86% of their readings: see [the forwarder's](bugs/things-stack-drops-forwarded-backlog.md), [the agent's](bugs/things-stack-drops-spooled-backlog.md) and [the shared agent's](bugs/server-outage-flood-loses-frames.md).
There are two limits. The Things Stack's workers drop frames with no sign, so only a fixed pace can respect them. A link or a socket's buffer shows loss and delay, and its size cannot be known beforehand.

Only the chosen options were built. The others fell by reasoning.

## The fixed pace

A gateway has 32 workers for 200 ms each. The forwarder takes 20 and a burst of 4, and the agent's spool 6 and a burst of 2. That leaves 6 for joins, live `plain` frames and the database's time, once the bursts are over.

| option | finding |
|---|---|
| Pace only readings that are over 10 s old | An outage of 5 s at 30 readings a second brings 150 fresh ones at once |
| Follow the gateway's live rate, with no flag | A gateway that hears 170 a second would overrun the server, and its fresh readings would count as delivered |
| Tell the servers apart by whether they answer an unknown gateway | The Things Stack did so too before 3.37 |
| Pace all of the forwarder's frames, with a flag | Chosen |

A station clears its backlog at up to 2,000 reports a second, which is twenty times that pace. Its readings would fill each shard's 4,096 places, and stop the whole fleet's live ones.
So a reading that is over 10 s older than its shard's newest goes behind its gateway's others, and is set aside beyond a second's worth. Past 131,072 they are left in doubt for a replay.
A backlog that has only waited for the forwarder is not set aside while its shard is behind, so that it stays owed, and in order, if the forwarder stops. [After that it is](bugs/returning-station-stalls-forwarding.md), and a stop waits for it.

## The throttle

It is a rate and not a window, since a fleet of agents must be able to send less than a datagram each in a round trip. It grows only while it holds frames back, and falls by 30% on loss or on 125 ms of queue. [Steady loss](bugs/steady-loss-outgrows-servers-spool.md) gives it a floor.
A shared agent keeps a pusher for each gateway, because each must show by itself that the server answers it. They share the throttle.

The forwarder has none. It carries live frames, and random loss must not make it fall behind. Its window already fits a default buffer, and its resends count against the pace.

## What the bookkeeping costs

`BenchmarkFleet` ran alternately before and after, at 30,000 readings a second and a round trip of 5 ms, on four cores of a busy machine. Its pace was unlimited, so the wait for the default pace is not in these.
Both carried all, on 2.4 to 2.6 cores. The 99th percentiles were 47, 41 and 40 ms before, and 364, 48 and 36 ms after. The slow run was not traced.
