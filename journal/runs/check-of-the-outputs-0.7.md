# Check of the fixes of forwarders and stations, for 0.7

A model that wrote none of them checked 6fa99bc4, 54d8db9c, c937efa7, 285ce3ba, a5c2d668, 32df3956, e8cc7846, 91f48c51 and 368112a5. All runs were on loopback, on four shared cores, and most were made once.

## What did not hold

- `Doubt` let a forwarder [confirm an undelivered reading after an accepted loss](../bugs/lost-listing-confirms-a-reading.md). That is mended.
- The limit on a gateway's queue [stopped every other gateway for 72 s](../bugs/overloaded-gateway-stalls-forwarding.md). It is undone, and the bug that it mended is listed again.
- A station's backlog is [still slow while half of the shards wait](../bugs/waiting-shards-hold-up-backlog.md). The cases with 6 and 11 waiting shards are back, as an expected failure.

## Two tests that failed by chance

Five copies of `TestOneIgnoredGatewayHoldsUpNoOther` and two of `TestMQTTCatchesUpWithLiveTrafficAboveItsLeastPace` ran at once on the four cores. All seven failed, and all seven passed once the tests were changed. A second model then read those changes. The gateway's test asserts the same, and stays. The MQTT test no longer showed 6,000 a second through a broker with its defaults, so it has its old load again, and needs cores of its own.

- The first had one meter send 1,000 readings a second until the server had 8,192. A meter's readings go one by one, at about 400 a second there, so a slower machine got more work. Two runs also timed out on the stations' acknowledgements, probably since their reports passed each other by many counters. The load now keeps within 100 of its acknowledgements, and ends at 12,288 readings. The assertions are the same, and it fails if an ignored gateway's readings are not set aside.
- The second needed the machine to carry over 6,000 readings a second through Mosquitto's window of 20. It now has 3,000 a second, which is still above the least pace, and a window of 256. The new `TestAPaceCatchesUpWithAnyLiveTraffic` has 6,000 and 100,000 a second on a fake clock. Both fail if the pace does not follow the traffic.

## What held

| What ran | Result |
|---|---|
| Ten of 40 meters were erased while their readings waited for an ignored gateway. The nodes were of this release, of this release with one killed, and of 0.6. | No erased reading reached the server, and every other did. |
| A forwarder was killed beside an ignored gateway. | It left 0.3 to 0.4 s in doubt. With nodes of 0.6 it left 3.8 s, as the known issues say. |
| `psql` twice restored a dump into a copy of one image, while the forwarder ran. Then the owner dropped the trigger, and restarted the database. | The trigger saw every reading, and the forwarder went on after the restart. Without the fix it saw 500 of 1,500. |
| Eight scripts about the network server's forwarder that must pass ran after the limit was undone. | All passed. |

The rewritten cases in `limits_test.go`, `tracker_test.go` and `unreadable_test.go` are as strict as before, by reading. The stub in `stop_test.go` is back to what it was, but sets `Repeats`, since only that still makes its round end at level 6.

## Not checked

- No skip ran with a short block on real nodes, or against nodes of 0.6. Where a node cannot say where its damage ends, a skip passes only 32 lost readings a second.
- The station's backlog beside waiting shards has still run only on a fake clock, and the simulation still sends no `Doubt`.
- By reading, an owner's deferred trigger that itself relies on a deferred foreign key now fails, since `SET CONSTRAINTS ALL IMMEDIATE` comes first. The forwarder would wait, and lose nothing.
- By reading, a cursor table whose key is over 2³¹ transactions old, or was just rebuilt in an idle cluster, can pass for a dump's after a restart. That matters only if a trigger was dropped in the minute before.
