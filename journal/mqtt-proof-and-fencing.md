# The MQTT forwarder tests its broker, and has it fence a predecessor

## Drops

**The problem.** Mosquitto acknowledges a message and then drops it for a subscriber that is 1,000 behind. A subscriber that paused for 2 s lost 3,000 of 20,000 readings, and none was in doubt.

| option | result |
|---|---|
| Hold confirmations until `$SYS` has shown no drop. | The count comes every 10 s, and a shard sends only 4,096 readings ahead. That caps a shard at about 400 a second. |
| Queue 5,000 messages for an absent session. | With Mosquitto's own clients, 1,000 came back by default, and all under `max_queued_messages 0`. It takes three logins, and a forwarder that dies meanwhile leaves a session behind. |
| Publish 5,000 messages to the same connection, and withhold their acknowledgements. | Chosen. It takes one login and leaves nothing. It caught limits of 10 and 1,000 messages, and of 100,000 bytes. It misses a broker that limits only absent subscribers. |
| Go on, with a warning, if the test cannot run. | Rejected. A stock Mosquitto with ordinary access rules would lose readings as before. |

The first probes had only a few bytes, and passed the limit of 100,000 bytes. They now have 500, about a reading's size.
The messages are numbered, so the verdict is a gap and never a timeout. When none comes, the forwarder publishes one more, which shows a gap at the end.

A higher limit passes, so the forwarder also watches `$SYS/broker/publish/messages/dropped`, and exits when that changes. The first plan took the retained count as a baseline.
Mosquitto's `sys_tree.c` shows that it expires after 60 s and is published only when it changes, so a quiet broker has none, and the first drop would have become the baseline. The baseline is therefore 0, and the uptime serves as the clock.

## Fencing

**The problem.** A replaced forwarder that was frozen or cut off could publish its readings after newer ones. Its successor waited 1.5 s, which covered only one that was running.

A broker ends a connection when another logs in with its client id.

| the id depends on | result |
|---|---|
| The name, the share and one of eight lanes | It ended the staged bug. But a change from one share to two changes every id. |
| The holder's number | An old forwarder could never cut off a new one. But the successor must learn every earlier number, which a shard does not keep. |
| The name and one of the cluster's first shards | Chosen. Shares are made of those shards, so every holder of a reading uses the same id. It takes four connections a node in place of eight in all. |

Fixed ids alone let an old forwarder cut off its successor each time that it connects, which puts readings in doubt. So a forwarder connects under a random id, takes the name, logs in under the fixed ids, and claims each shard again before it publishes.
The price is that one which has lost both its broker and the cluster waits for the cluster.

## Silence

The forwarder allowed 10 s from its last write, for a window of up to 256 messages. A broker that took 10 a second left about 300 of 600 readings in doubt. A write had a limit of 10 s too, and a login.
Resetting that timer at each answer would have mended only the one case: a broker that allows 100 messages a minute is silent for most of it. Hanging up costs doubt and waiting costs only time, so the limit is now 2 minutes from the last answer, and writes have none.
An idle connection still ends after 20 s, since that costs nothing.

## Refusals

RabbitMQ answers 0x83 if any queue refuses a message, though the others have it. The forwarder sent it again, and one subscriber got a reading 11 times in 30 s.
Calling every refusal doubtful would put readings in doubt at each slip in the access rules. The five reasons that concern the publisher or the message still count as whole, and the others are in doubt.
That a quota (0x97) is checked before delivery was read in Mosquitto's source, and is assumed of other brokers.

A broker that goes on refusing would move the whole backlog into doubt, a window at a time. So after such a refusal each connection risks one reading, until one is taken.
Since [Mosquitto was seen to hang up after a refusal](bugs/mqtt-refusal-hangs-up.md), every new connection begins that way.

The testers' mock brokers answer no `SUBSCRIBE`, so the copies of their three scripts give `--lossy-broker`.
