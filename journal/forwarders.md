# The forwarders

**Problem.** 30,000 readings a second into systems that fail, with none repeated and none lost in
silence. All figures are from one shared 32-core machine under heavy load.

## MQTT: what "once" rests on

QoS 1 with a persistent session repeats after a reconnect. QoS 2 does not, but only while the broker
remembers the session, and a killed Mosquitto does not. So each connection is a clean session, and
what was unacknowledged when it broke is listed as in doubt. MQTT 5 is required, because its
`PUBACK` can say that an access rule refused the message; version 3.1.1 has no way to.

The fault test first planned to count arrivals at a subscriber. That would blame the forwarder for
what a killed broker held, so it gives each meter one reading and reads the broker's own log.

A late review found that `PUBACK` 0x10, "no matching subscribers", counted as a delivery. So while a
subscriber with a clean session restarted, readings were confirmed and gone. Listing them as in doubt
would have put a whole outage on that list. They are now sent again until someone subscribes. That
stalls an operator who wants only some meters, and repeats messages to a broker's own rules, so it can
be turned off; but both of those are loud, and the loss was silent.

## Sending

| | readings/s | CPU each | code |
|---|---|---|---|
| MQTT: paho's client, 128 goroutines on one connection | 10,500-11,100 | 118-142 us | commit `f98d299` |
| MQTT: paho's packets, 8 connections, one goroutine filling each window | 33,000-45,000 | 55-68 us | chosen |
| Semtech UDP: a goroutine and a datagram for each frame | 10,500-14,200 | 104-113 us | commit `f98d299` |
| Semtech UDP: one loop, a gateway's frames packed together | 67,000-75,000 | 27-29 us | chosen |

These drive the target alone, in groups of 4,096; the UDP figures include the mock server. The
machine's load average was 85 for the slow rows and about 50 for the fast ones, which flatters the
ratio, but the slow versions also failed the whole-system benchmark. The guess had been that the
broker would be the limit. It took 9 to 21 us a message. Mosquitto allows only 20 messages in flight
on a connection, so throughput was set by how fast goroutines woke.

## How much falls into doubt

At 2,000 readings a second:

| event | at first | now |
|---|---|---|
| A planned restart | 32-58 | 0 |
| The broker is killed | 31-40 | 0 in three runs |
| The broker freezes and is then killed | 112-144 | 79-82 |
| The forwarder is killed | 319-384 | 296-475 |

The cluster commits a subscription's position before it sends, so simply closing the stream left
what was on the wire in doubt, at each upgrade, and retention then waited for an operator. A
stopping holder now resumes once with `stopping` set, learns how far the cluster had sent, and
fetches the gap. A fixed 5 s of grace was also wrong: a forwarder that was behind abandoned 130,000
readings. It now stops only when it makes no progress.

A stop while the target was down still put all readings in hand in doubt, up to 4,096 a shard, though none had
been sent. Only the holder knows that, so it now gives them back (`Feed.Release`). That takes back only the end of
a shard's readings, so a shard, and no longer a meter, keeps to one connection: the unsent are then its last.

With Mosquitto's `use_username_as_clientid`, each of the 8 connections ended the one before, and a lost connection was
retried with no pause: 300 times a second. The forwarder now pings the earlier connections after each new one, and
keeps those that survive. That also covers a broker's limit on connections, and needs no setting.

## PostgreSQL with two forwarders

An advisory lock would make the second a standby, but a frozen holder would keep it for ever. A
compare-and-swap on the cursors makes the loser throw its work away and reconnect. Instead each
transaction locks the cursor rows and skips what lies before them, so both simply run. The same rule
covers a commit whose answer was lost. A reading beyond the cursor shows that the database has gone
back, and the forwarder then starts again from the stored cursors.

The cursors at first did not say whose they were. A table that was kept when its cluster was made anew
would have had its offsets applied to the new feed, skipping and confirming the readings before them.
Each cursor now names its cluster.

The primary key is the feed position, which only grows. A unique index on meter, session and counter
would add nothing to the guarantee, and would make every insert a random write.

## Speed

    GOMAXPROCS=4 go test -tags integration ./internal/forward -run '^$' -bench . -benchtime 1x -count 3

This offers 30,000 clean readings a second for 20 s, from a million meters through three nodes. It
then stops the forwarder for 20 s, and times how fast the backlog clears. Everything ran on one
32-core AMD EPYC machine that was busy with other work. The ranges are over three runs.

| target | keeps up with 30,000/s | worst lag | forwarder's cores | clears a backlog at |
|---|---|---|---|---|
| PostgreSQL 15, default settings | yes | 29-63 ms | 0.5 | 147,000-196,000/s |
| Mosquitto 2.0, one QoS 0 subscriber, no queue limit | yes | 140-370 ms | 1.0-1.4 | 47,000-50,000/s |
| A mock network server, three gateways' copies of each (two runs) | yes | 380-580 ms | 1.5-1.6 | 85,000-98,000/s |

The table grew to only 1.2 million rows, with no extra index. Over a real network, the round trip
sets a limit too: Mosquitto's default `max_inflight_messages` of 20 allows 160 messages a round
trip, and a network server gets 64 datagrams. For 30,000 a second, keep it under 5 ms and 1 ms, or
add forwarders with `--share`.

With the columns `type`, `profile` and `inserted_at`, three alternating runs on 16 cores of a busier machine gave PostgreSQL a backlog rate of 83,000, 85,000 and 98,000 a second, against 98,000 each time without them.
The benchmark sees confirmations only once a second, so those are 7 s and 6 s. The forwarder took 0.57-0.60 cores for live traffic, against 0.51-0.56. These are the figures in the docs.

## A pace for MQTT

Mosquitto acknowledges a message and then drops it if a subscriber is 1,000 behind. With a backlog of 30,085 readings and `mosquitto_sub -q 1`, in alternating runs:

| | lost | time |
|---|---|---|
| No limit | 1,844, 2,426 and 789 | 1.4-1.5 s |
| The default pace | 0, 0 and 0 | 15.2 s |

No fixed default can do: one that is safe here is far below a fleet's 30,000 a second. Subscribers must already cope with live traffic, so the default is 1.25 times that, plus 2,000.

| how to learn the live rate | outcome |
|---|---|
| From readings' times, as a replay at a higher speed | A backlog that arrived in a burst would leave in one |
| From the feed's end in each batch | A shard's next batch comes only when its last is confirmed, which in a backlog can take minutes |
| Ask for the consumer's position each second (chosen) | One small command a shard. The median of five seconds ignores a burst of kept frames |

The price is that a sudden rise takes three seconds to notice. `BenchmarkMQTTLive` goes from nothing to 30,000 a second, and in one run lagged by 2.6 s at worst and by 94 ms at the end.
A forwarder that is killed while it catches up also leaves more in doubt: 1,419 readings in one run of the fault test, where it was about 400.

The first version paced outside the connection, in bursts of 25 ms, and waited for each burst's answers. It never caught up with 6,000 a second. The likely cause is that Mosquitto leaves Nagle's algorithm on, so that the last answers
of each burst wait 40 ms for a delayed ACK. Taking from the limiter just before each write, with the window still full, cured it.

A stop used to finish all the readings in hand, which at this pace could take 100 s, and a supervisor would kill it first. It now gives the rest back after 2 s.

## A meter's type

| option | outcome |
|---|---|
| Store it in each reading | Exact for ever, but it costs disk for every reading, and would have to wait for level 3 |
| Store the number of the meter's kind | Those numbers are used again |
| The forwarder asks the registry | It needs an admin credential, and a cache of the whole fleet |
| The node looks it up as it serves a batch (chosen) | Nothing is stored, and only streams that ask pay: one visit to the shard a batch. A type that changes during a backlog shows its new value, and one is lost three days after its session ends |
