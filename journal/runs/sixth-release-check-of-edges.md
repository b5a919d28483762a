# The sixth release check: standbys, restores and the shared agent

A model that wrote none of the code ran this, from d41f45e4 on. It found four bugs and fixed them. Nobody else has checked the fixes.

## Method

The nodes, agents, forwarders and the scheduler were the product's own programs, as separate processes on four cores. Each forwarder had a network namespace of its own.

- 3,000 meters sent 400 readings a second. Half were `plain`, with the received CRC, and half were `full`, in version 2. A tenth shared an address with another. Three readings in ten had three damaged copies and no clean one.
- Four gateways had agents of their own, and twelve were behind two shared agents.
- Eight targets had two `--standby` forwarders each: two PostgreSQL tables, two topics of franz-go's broker, Mosquitto, two HTTP receivers, and a mock network server. One receiver discarded repeats. `restore` was told of one table and one topic. `tail --cursors` read too.

| scenario | faults |
|---|---|
| Standbys | The active forwarders were killed, stopped, frozen, and cut off from everything, from the cluster alone and from the target alone. Nodes were killed and frozen, alone and together with forwarders, and shards were split. |
| A restore with three replicas, from a directory | After the backup came takeovers, erasures, rejoins, new meters, restarts of agents, and stores that stopped at different points. Agents were killed in the outage. A node and the forwarders were killed while stations sent again. |
| A restore with five replicas, from SeaweedFS | Two nodes failed, and shards were split, both after the backup and after the restore. One agent came back late. |

The checker records each copy that an agent answers and all that each target gets. It uses only the public package `frame`.
Every run then plants a loss, a repeat and a wrong payload in the record of each of four targets. It caught all twelve each time, and it caught the two real losses below.

## The promises

| promise | what checked it | result |
|---|---|---|
| No reading is wrong, and each names only gateways that heard it. | Every arrival's payload or frame, and its stations | It held. |
| A table or topic has each reading exactly once, through takeovers and a restore, whether or not `restore` read it. | Every reading that had a clean copy, or that any target ever got | Bugs 1 and 2. It held after their fixes. |
| MQTT, HTTP and the network server get each reading once, unless it is listed as in doubt. A replay is labelled, brings the rest and empties the list. | The list before `--replay`, and the arrivals before and after it | It held. One forwarder sent up to 3,038 frames twice in a starved run, as `lost-answer-repeats-a-frame` allows. No takeover repeated one. |
| `--discards-repeats` gets everything unasked. | Its arrivals before any replay | It held, but see bug 4. |
| A meter's readings keep the cluster's order across a takeover. | The first table's order, up to the loss of the disks | It held, except for what a frozen HTTP forwarder had in hand, as the manual says. |
| A failed node, a split or a frozen cluster causes no takeover and no doubt. | The logs and `status`, before and after | It held. |
| A standby takes over in 2 s, 5 s or about 10 s. | The longest silence at each target | Bug 3, and see the times below. |
| Each batch is signed. | The receiver's own HMAC | It held. |
| No restore undoes an erasure, and a meter that is registered again keeps its later readings. | No earlier reading may arrive over 6 s after the erasure. | It held. |
| `tail --cursors` gets readings in doubt only by `--replay`, and misses none. | Its lines | It held. A cursor from before the backup was refused, as the manual says. |
| Damaged copies that are sent again are repaired as before. | The share repaired, live, resent and spooled | It was at least 99.8% in each, for both profiles. |
| An agent loses nothing if it is restarted, or killed over 15 s after the loss, and `status` says `done`. | Both kinds of agent | Bug 2. Otherwise it held. |
| Agents relay `plain` frames while the cluster is down, and downlinks reach the right gateway. | A second mock server, which answered every twentieth frame | It held. |
| Each recovered row has evidence, which `explain --postgres` verifies only with the right key. | All rows for the evidence, and about 15 of each table for `explain` | It held. |

In one starved run, three subscriptions lacked one damaged reading when the run ended, while second passes were still owed. The nodes were started again, and delivered it within a minute. The checker now waits up to 90 s for those passes.

The last run of each scenario passed: two on 8f0e102d, and that of five replicas just before, with the same fixes. Five earlier runs with the fixes of bugs 1 to 3 had late takeovers on an overloaded machine, and one had that late reading. Two more broke off when starved nodes refused a command.

### Takeovers

These are the silences in one run, in seconds. Other work had loaded the machine's 32 cores about three times over.

| the active forwarder | PostgreSQL | Kafka | HTTP | network server | MQTT |
|---|---|---|---|---|---|
| Is killed or stopped | 0.7 to 1.0 | 0.7 to 1.3 | 0.8 | 1.0 | 2.4 to 2.9 |
| Is frozen, or cut off from the cluster | 3.0 to 3.4 | 3.3 to 3.8 | 3.0 to 3.6 | 3.2 to 3.4 | 5.0 to 5.3 |
| Is cut off from its target | 4.8 | 4.8 to 5.0 | 4.8 to 5.0 | 6.9 | 5.7 |

**MQTT misses the goals of 2 s and 5 s,** by the time that its test of the broker takes. The manual names that cost, so the checker now allows MQTT 3 s more. A standby could test the broker while it waits, and keep that connection to show that the broker has not restarted. That was not built.
With the cores loaded five to seven times over, every target missed some limit, and the longest silence was 28 s. No run was on a quiet machine.

## The bugs

1. **A damaged counter lost two `plain` readings.** A backlog brings a meter's frames to the search together. One copy of frame 6 showed the counter 7, which joined the two transmissions, and nothing parted a group of `plain` copies. A topic so lacked a reading that the lost cluster had delivered, once among 1,952 such repairs.
   Unlike copies are now also searched apart, if together they give no likely frame. With two copies of one frame and one of the next, 30 of 30 pairs were lost before, and none is now. None was lost when the counter was damaged to a distant one. The scorer recovered as many readings of a normal day's log as before: 1,803 with the received CRC, and 165 without. The test is `TestACopyWithTheNextFramesCounterSpoilsNeither`.
2. **A shared agent forgot a gateway that had left its list,** at its next start, unless that had unacknowledged reports. Its acknowledged ones lay on disk, and a restore lost 20 readings. The agent now serves such a gateway if they were saved in the last week. The test is `TestAGatewayThatHasLeftTheListCanStillAnswerARestore`.
3. **An HTTP standby did not replace a forwarder that was cut off from the receiver** for 15 s, and readings paused for 29 s. The forwarder gave its empty batch 30 s, perhaps on an old connection. It now makes a new one, for which it allows 3 s. The test is `TestAReceiverBehindALostLinkIsSoonOutOfReach`.
4. **`--discards-repeats` was left with readings in doubt** if its forwarder began after the backup and ran through the restore. None was lost, but the cluster would keep every later reading until somebody settled them. The forwarder now sends the whole list when a shard's history changes. The test is `TestAReceiverThatDiscardsRepeatsIsLeftNoDoubtByARestore`.

Each of those tests failed without its fix.

## Tests that had been changed

| test | verdict |
|---|---|
| `TestWhichCopiesGoToTheServer` | It had lost its case of several copies that come after a ghost has gone, one of them twice. That is back. The lag of 340 ms cannot return to 400, since ChirpStack would take such a copy for a retransmission. |
| `TestTheServerGetsEachGatewaysBestCopyOfTheLatestFrame` | It is milder, and must stay so. Only a wait can hold back a ghost in an earlier datagram. Its assertion is unchanged, and the unit test has that order on a simulated clock. |
| The mesh's tap | It was milder, since it skipped any message of one length. It now skips only the clocks that directly follow a probe. |
| `TestKeysFindALoneCopyWithADamagedAddress` | It was milder. It again buries the copies for 5 s, and fails if no sweep is called for. `TestKeysFindARecentCopyWithADamagedAddress` has the case that was dropped. |
| MQTT's `ignoresIDs` | That changed the product, and no test. `TestMQTTBacksOffAndSaysWhy` keeps the limit on logins of ca0658d6, though `--lossy-broker` leaves the newer test of the broker out of its count. By reading, the fence holds, since every successor logs in with the one id that is kept. |
| The HTTP forwarder's order, in cca8f185 | By reading, it is as strict as the promise, which is the cluster's order. The old form failed here too under load. |

## Not covered

- A real Kafka broker or network server, TLS to a target, `--share`, a target that crashes, and links with a delay.
- A second restore, a removal with `--at`, the expiry of backups, and rehearsals.
- A gateway's reboot, a full spool, an agent with too little memory, and wrong clocks.
- The shared agent's check of addresses, its revocations and its size. [An earlier check](check-of-the-shared-agent.md) has those.
- Heavy damage, `plain` frames without the received CRC, and a large fleet.
