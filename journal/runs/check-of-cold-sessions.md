# A check of cold sessions and erasures

The tester was a model that wrote none of the code.

## Found and fixed

- [A stale list brought removed keys back](../bugs/removed-keys-come-back.md), in three ways.
- [A command could miss the cold records that it needed](../bugs/spill-drops-recalled-records.md).
- [An erasure left the stored reports at a cold session's address](../bugs/erasure-misses-cold-addresses.md).

## Tried, with nothing found

- Three real nodes had 26,000 disabled meters in one shard. A backlog with repeats came for 2,000 of them at each of these: a kill of all nodes, a split, each node's archive deleted in turn, two archives damaged, an enabling, a return with new keys, a removal, and each node wiped in turn. The count of readings was exact each time, and so was `meters expiring`.
- Other stations' clean and damaged copies of delivered readings came just after an erasure. The audit served none.
- `registry.TestABacklogIsDeliveredOnceWhateverBecomesOfItsMeter` is new. It ran 3,000 seeds of joins, disablings, removals, erasures, corrected EUIs, stale lists and calls that fail halfway, and lost or repeated no reading.
- The blanking of moved frames and `cluster discard` were only read, for crashes, backups and splits.

Backups and the rotation of storage keys were left to the existing tests. One cost was seen in the code, and not measured: once a session has ended in an address range, each frame that is kept there has the leader read all the frames at its address.

## The changed tests

| test | verdict |
|---|---|
| `TestDisablingAMeterErasesItsKeys` | Its successor wants the key out of memory after a spill, and encrypted on disk. Keeping it is the design, and the successor also checks what the key accepts. |
| `TestASupersededSessionEndsAfterItsGrace` | The key may now stay in memory for twelve hours, for the same reason. |
| `TestAStaleListDoesNotReplaceTheSessionThatALostHomeHadListed` | Nobody can know which session is the later. Its successor wants no frame lost, which was the point. |
| `TestTheRightListRestoresTheSessionThatALostHomeHadListed` | It needs two readings where one did, as for any replaced session. Both are delivered. |
| `TestAfterItsCensusARemovalNeedsOnlyItsMetersShards` | It is milder, since a removal now needs every shard. That is an upgrade step, and the live session must still end. |
| `TestAStaleRowWithAPendingSessionBringsNothingBack` | It gives the current session a reading, without which the list might be the right one. That is sound. |
| `TestAStaleListNeverLetsARemovedSessionDisplaceALiveOne` | It had come to accept any count of superseded sessions above 0. Each refused one must be counted again. |
| `TestDeliveriesFollowWhatBecomesOfDevices` | It is stricter about lapsed keys. It failed for one seed, in which a lapsed session's device was disabled again, and another meter then got the keys. That session has ended, so the model no longer takes it for a twin. |
| The simulation's erasures | They excuse an erased meter's frames within 8 s of an erasure, since their clocks are far off. The shard's tests demand the frame of one second later. |
| `TestTheFramesOfASuspendedSessionAndOfTwinsWaitForTheOperator` | It fails once renewals are taken out. |
| The former expected failures, and the tests of waking, moved frames, strays, handovers, reports' times and snapshots | They are as strict, or stricter. |

No promise in the manual was narrowed.
