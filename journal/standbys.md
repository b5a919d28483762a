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

## A trial before a takeover

That rule was not enough. A complaint is seconds old by the time that a standby acts on it, so [the return of a target that both had lost](bugs/standby-takes-over-as-server-returns.md) looked like the other's own fault.

| considered | result |
|---|---|
| The standby waits out the other's longest look. | Not built. That is over 30 s for HTTP, and depends on the number of hosts. |
| The other counts its failed looks, and the standby waits for two more. | Not built. By a count it needs 20 s for a network server, and it assumes a bound on the news's delay. |
| The standby posts a random challenge once it has reached the target. The other looks again at once, and names the challenges that it had heard before it failed. The standby then looks again. | Chosen. The order of the three looks follows from the messages alone. |

The first version let each standby challenge after a fixed delay. On a fake clock, two of them then won together when looks took 30 s. Now one challenge stands at a time.

The winner asks the other to stop, and waits up to 5 s for that. The other still holds the name, so it gives back its readings by the ordinary `Release`, and no rule of a shard changes.
A target that fails and returns in just the pattern of the three looks can still bring a takeover, which then puts in doubt only what was unanswered.

## Figures

`BenchmarkTakeover` gave these, at 300 readings a second, with all processes on three cores of a busy machine. Each is the worst of three, from the fault until readings arrive again.

| target | killed | frozen |
|---|---|---|
| A mock network server | 0.74 s | 3.0 s |
| Mosquitto | 1.10 s | 3.5 s |
| PostgreSQL | 0.74 s | 3.3 s |
| franz-go's broker | 0.80 s | 3.2 s |

In one run each of `benchmarks/run.sh answers`, the longest pause in answers was 972 ms when the forwarder was killed, and 871 ms when a node was.

## MQTT's extra second

[The release check](runs/sixth-release-check-of-edges.md#takeovers) found that MQTT took 2.4 to 2.9 s after a kill, and 5.0 to 5.3 s after a freeze. These are the steps that only MQTT has, against Mosquitto 2.0.11 over loopback, in four runs each:

| ms | before | before, with the broker's `set_tcp_nodelay true` | now |
|---|---|---|---|
| The probe publishes its 5,000 messages | 387 to 821 | 131 to 178 | 146 to 186 |
| It takes them back | 84 to 118 | 75 to 116 | 70 to 105 |
| The plain connection, and the fence | 91 to 106 | 9 to 16 | 11 to 16 |

So most of the time was neither work nor a wait that safety needs. Mosquitto leaves Nagle's algorithm on. Whenever it sent a packet that the forwarder does not answer, such as one of the probe's own messages, its `PUBACK`s waited 40 ms for the forwarder's delayed TCP acknowledgement.

| considered | result |
|---|---|
| Set `TCP_QUICKACK` before each read. | Chosen. It changes no MQTT packet, and nothing in their order, so it can neither lose nor repeat a reading. It costs a system call for each read, and only Linux has it. |
| Advise `set_tcp_nodelay true`. | It gains as much, but only for those who read the advice. |
| Probe while waiting, and keep that connection to show that the broker has not restarted. | Not built. A login ends the connection that has the same client id (MQTT-3.1.4-3). So on a broker that takes the user's name for the id, each probe would cut off the active forwarder, and put readings in doubt. Where connections are limited, it would hold one that the active forwarder needs. And its 5,000 messages would share a subscriber's queue with live readings. |
| Publish more of the probe at once. | The broker's Receive Maximum forbids that (MQTT-3.3.4-7). Mosquitto's is 20 by default. |
| Publish readings while the probe runs, or probe with fewer messages. | Rejected. A broker that drops messages would lose readings. |

One guess was wrong. Mosquitto's manual says that SIGHUP reloads `max_queued_messages`, which would make an early probe stale with no connection lost. But 2.0.11 kept its old limit when that was tried.

`BenchmarkTakeover/mqtt` ran three times with each version, in turn, on three cores of an overloaded machine. Each figure is the worst of three takeovers.

| seconds | killed | frozen |
|---|---|---|
| Before | 2.03, 1.71, 1.80 | 4.20, 4.20, 4.11 |
| Now | 1.01, 0.99, 1.13 | 3.65, 3.46, 4.30 |

The fix's first test passed without the fix. It waited until the socket stopped delaying, which the kernel's own timer brings about too. The test now looks at once.

## Kafka's round trips

[A release check](runs/seventh-release-check.md#takeovers) once saw a Kafka takeover of 2.9 s. Its logs were not kept.

**Wrong guesses.** franz-go has timers that would add up to that: a second each for a fetch session and for metrics in `Close`, a second before it lists offsets again, and backoffs from 250 ms.
But 2,282 openings of a topic, each with its first commit, took 14 ms at the median and 114 ms at most.

**Cause.** The check's freeze, split and stop were then repeated with six topics, on two cores that another cluster shared. In 48 takeovers, opening the topic took 1.5 s on average and up to 4 s, by logs in whole seconds. In 16 of PostgreSQL, opening the table took under 0.1 s on average.
The library's own log showed no gap of 0.7 to 2.5 s in any of those openings. One of 3.2 s was about 40 requests and 11 connections of four clients, nearly all in turn, and each answer took 8 to 380 ms.
So Kafka's takeover multiplies any delay of its broker, which in that check runs on the shared cores.

**What changed.** The two clients that only read now have no fetch session and push no metrics. On a simulated clock, with round trips of 60 ms, a takeover's part at the broker fell from 3.24 to 2.88 s, or from 54 round trips to 48. TLS and SASL would add more.

**What stays** is listed as `kafka-takeover-awaits-broker`. The fence, the reading of the cursors and the check of the topic's ends must follow each other. One client for all of them would save about half of the round trips, by a count. That was not built, since it changes how the cursors are read, and no real broker was at hand to test it.

## What is left

An MQTT takeover still has about 300 round trips, of which 250 are the probe's 5,000 messages in windows of 20. By that count it misses 2 s if the broker is over about 3 ms away. That was not measured, since the machine's kernel lacks `netem`. A probe that publishes on several connections could shorten it, and was not tried.
