# A check of standbys, prompt forwarding and the riding advance

The tester was a model that wrote none of the code.

## Found

The refusal of a replay without `passes_erased` also stopped the client of 0.5. It [is undone](../bugs/U14-earlier-consumer-misreads-erasure.md).

## Changed tests

| test | verdict |
|---|---|
| `TestACursorOfAReplacedRestoreIsNotAdopted` | Its successor judges the rows of a real table, and so is as strict. It covers only PostgreSQL. |
| `TestTheServerGetsEachGatewaysBestCopyOfTheLatestFrame` | It is milder: a ghost in an earlier datagram now reaches the server. Only a wait could prevent that, and the wait cost every answer in RX1. |
| `TestWhichCopiesGoToTheServer` | It is milder in the same way, and a lagging copy now has 340 ms, where it had 400. It is stricter about late copies, and has six more cases. |
| `TestADropJustBeforeAKillIsNoticed`, `TestANewShareCutsOffAForwarderThatHadFewConnections`, `TestACopyWithADamagedAddressIsFound` | These expected failures became ordinary tests, which are at least as strict. |
| Five scripts that gained `--lossy-broker`, `--replicas 1` or the steps that end a restore | Their judgements are unchanged. |

## Tried, and nothing found

- The unit tests of the forwarders, the client and the feed server passed twice under the race detector. All 25 scripts on forwarders and their targets passed.
- Two standbys took turns at 100 readings a second, in one run for each target below. PostgreSQL got 5,500 rows of 5,500. The mock server got 5,275 frames, none twice, and 230 were listed as in doubt.

| fault | until readings reached a mock network server again | PostgreSQL |
|---|---|---|
| The active forwarder froze, with PostgreSQL inside a transaction | 3.0 s | 3.3 s |
| It froze together with a node | 3.0 s | 3.2 s |
| It was killed together with a node | 0.7 s | 0.7 s |
| All nodes froze for 12 s | No takeover, and no exit | The same |

The riding advance and retransmissions at a receive delay of 1 s got no trial of their own, and were only read.
Partitions, a killed MQTT replay and a takeover beside a shard with no leader were not tried.
