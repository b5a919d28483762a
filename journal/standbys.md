# Standbys for forwarders

## The problem

A second forwarder made the first exit, so one lost machine ended all answers to meters. A standby must take over within 2 s of a death, and 5 s of a freeze.

## Who knows that a forwarder is alive

| considered | result |
|---|---|
| A lease in each shard's log | Not built. It needs commits for ever and a level, and two standbys can each win some shards. |
| A lease in the memory of one group's leader | Not built. Each election forgets it, so a new leader must wait out a whole lease, just when a machine with a node and the forwarder has died. |
| Watch the name's confirmations | Not built. A quiet feed, a slow target and a dead forwarder look alike. |
| Each forwarder keeps a stream to every node, which answers with the others that it hears | Chosen. It needs no leader, log or message between nodes, and a death ends the streams at once. |

A standby needs answers from most of the nodes. Otherwise two that each reach a different node would take turns for ever. After any break in those answers, which includes its own freeze, it gives the others 2 s to connect.

None of this keeps readings right. Holder numbers and the stores' transactions do, as before. So the same holder number decides which of two running forwarders gives way.

## A forwarder that cannot reach its target

The first plan was to relieve one that makes no progress. But a broker that takes one message a minute would then have two forwarders relieve each other for ever, with more doubt each time.
So a stall only makes a forwarder try a login. It is relieved if that fails, and the standby's succeeds afterwards.

With shares of different sizes, a standby displaces only forwarders whose shards are all its own, and only if more are then served. A test of 2,000 random crews shows that turns end.

## Figures

`BenchmarkTakeover` gave these, at 300 readings a second, with all processes on three cores of a busy machine. Each is the worst of three, from the fault until readings arrive again.

| target | killed | frozen |
|---|---|---|
| A mock network server | 0.74 s | 3.0 s |
| Mosquitto | 1.10 s | 3.5 s |
| PostgreSQL | 0.74 s | 3.3 s |
| franz-go's broker | 0.80 s | 3.2 s |

In one run each of `benchmarks/run.sh answers`, the longest pause in answers was 972 ms when the forwarder was killed, and 871 ms when a node was.

A waiting MQTT standby does not test the broker ahead, since it would not notice a restart with other settings.

## What is left

A forwarder's start asks every shard twice, and each call waits 5 s for one that has no leader. So a takeover should be about 10 s slower while a shard is down for good. That comes from reading, and was not measured.
