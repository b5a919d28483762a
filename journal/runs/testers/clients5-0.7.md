# `sync` in outages and restores, the Go client, and replays beside standbys

The tester was a model. The scripts are in `experiments/finds/testdata/clients5`.
The network servers and the HTTP receivers are mocks, and Kafka is franz-go's stand-in. PostgreSQL and Mosquitto are real.

## Finds

Each showed in two runs, and its control passed.

| name | does release 0.6 show it? |
|---|---|
| [`restore-loses-sessions-between-joins`](../../bugs/restore-loses-sessions-between-joins.md) | Yes |
| [`restart-forgets-a-rounds-sessions`](../../bugs/restart-forgets-a-rounds-sessions.md) | Not run |
| [`old-answer-undoes-an-erasure`](../../bugs/old-answer-undoes-an-erasure.md) | Yes |
| [`disabled-keys-go-to-a-lone-node`](../../bugs/disabled-keys-go-to-a-lone-node.md) | Only by reading |
| [`saved-joins-displace-a-session`](../../bugs/saved-joins-displace-a-session.md) | No, since it saves no joins |
| [`recall-refuses-free-ids`](../../bugs/recall-refuses-free-ids.md) | Not run |
| [`unavailable-sync-hangs-run`](../../bugs/unavailable-sync-hangs-run.md) | Not run |

## What held

`checker` ran 22 forwarders at once, with shares and standbys, to two HTTP receivers, MQTT, a network server, PostgreSQL and Kafka. The receivers failed in seven ways, and replays were started and killed beside the forwarders.
Nodes were killed singly and in pairs, and paused. Forwarders were killed, stopped, paused and cut off, and shards were split. Six runs had 174,000 readings, and two of them had nodes of release 0.6. Three more runs had only the network server.

- After a last replay, HTTP, MQTT, PostgreSQL and Kafka had every reading, and none twice unless it was labelled as a replay or the receiver discards repeats.
- MQTT and Kafka kept the feed's order in the five runs that compared with it. In one run three readings came late at an HTTP receiver. Its slow answers to killed forwarders would explain that, which was not checked.
- In two runs with nodes of 0.6, the network server lacked 6 and 41 readings that were not in doubt. Five of the 41 were traced. The feed had a meter's frames out of order, and two forwarders sent them within 10 s, which is the known `quick-frame-overtakes-reading`. The first run kept no such record.

With `MODE=sync`, meters joined about 960 times and sent 18,000 frames in two runs. `sync` was killed, stopped and paused, `sync --once` ran beside it, its server failed, agents were restarted, up to three nodes were down, and shards were split. Each frame gave one reading.
Those runs let no meter join while `sync` could not hear of it. An earlier run did, and lacked 133 of 7,209 readings. By their times, some were of sessions that only a round had seen, and others of sessions that the failing server had given only in part. They were not traced one by one.

Neither checker had damaged frames, erasures, disabled devices or restores. The agents and their spools were read, but met no fault except a stop and the outages of nodes.

## Leads

All of these are by reading.

- `sync` limits the age of saved joins to 48 hours, but not that of the answers in its memory. One that it holds for over three days, as with an expired credential, should undo any erasure.
- An answer that `sync` holds should also return a removed session's keys, if the meter has been imported with new ones meanwhile and the cluster never had that session.
- A meter that was removed in the last three days, and joins twice in an outage, should lose the first of those sessions.
- `sync` exits if the cluster refuses the content of a call that disables devices, and a restart comes to the same page. No ordinary device was found that causes that.
- `sync` exits at its start if the server refuses one of its applications, although it outlasts that while it runs.
- The default name of the state file depends on the applications, so adding one in an outage leaves the saved joins behind without a word.
- A recalled report waits while another with its id is pending, so a Go station that uses very few ids sends its memory slowly.
