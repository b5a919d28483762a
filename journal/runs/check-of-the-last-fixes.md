# A check of the last fixes before 0.6

The tester was a model that had written none of them. It read each change, and then tried it on real processes. Each result is one run, on a very busy machine, unless it says more.

## Finds

**MQTT published erased readings.** A portion of half a second was checked for erasure only as it began. If the broker or the forwarder then paused, the rest went out however late.
A pause of 5 s let out 79 readings with the broker stopped, and 76 with the forwarder, at 200 a second. Each write now checks the age of its readings. `TestMQTTChecksWhatWaitedBehindAMessageInFlight` shows it.

**A replay passed what its target had held back.** If the last check for erasure got no answer, a replay went on with the next portion, out of order. This was found by reading, and only a unit test shows it.

**A new zone's first node got every shard,** whatever its memory. [That is mended](../a-lost-zone.md#a-new-zone). It was shown in the simulation, and not on real processes.

By reading, `cluster drain` and `cluster remove` still do not ask whether the other nodes have the memory.

## What held

| change | trial | result |
|---|---|---|
| A repeated removal reaches cold backlogs | Four disabled meters, a backup, their backlog, a restore, each removal and erasure repeated twice, and a split | Just the right four rows. The test fails if the removal's time is not passed on |
| An erasure reaches stray ids | A backup while 30,000 meters' ids changed, a restore, and an erasure of all | A backup's archives had 30,002 notes for 29,495 of them before, and none after |
| A frozen forwarder | HTTP, MQTT and the network server, twice each | None was sent. Without the fix, 543 to 679 were |
| Sixteen sockets | A second agent at the same port, by two addresses, and 200 senders | It was refused, and all were answered. The tests of downlinks pass. Other systems were not run |
| A lost zone | Two of six nodes cut off under load, for less than the wait and for longer | The audit of 203,193 reports passed, and the worst receipt took 1.1 s |
| The same, with an operator | `status`, `accept-loss` and `remove` during the wait | The first says why it waits, and the second finds nothing to accept. A removal waits until the zone is given up |
| `tail --meter` | Eight meters among 720,000 readings, across a corrected EUI, an erasure, a split and a restore | Each equalled its part of a whole `tail` |
| The export | 60,000 rows after that split and restore | The count was right, and none came twice |

The idle beacons were read, and ran in all of these. Several workers take a shared agent's datagrams, as before, so one gateway's can still change places.

The rule for a `plain` frame beside a reading was only read. One function decides both belief and charge, without the match, and the bucket's floor still applies. So the cap stands. The rule goes by closed counters, which include forgotten ones.

## Three changed tests

**The HTTP forwarder's order.** The old check was wrong. It went by counters, which the cluster does not promise to deliver in order, since nodes take reports in any order.
The new one is the same wherever the feed is in the counters' order, and checks the promised order elsewhere. With each batch reversed, both tests failed, with 37,298 and 61,723 out of order.

**A shard's catching up,** in the simulation, by reading. The old limit of 1,280 entries stood for 20 s, and was shorter in a busy shard. The new one is the same up to 64 entries a second, and 20 s beyond.

**Lost readings in the accounts,** there too, by reading. The old check was wrong, since a reading that came after the accounts were read counted against them.
Its first replacement counted the meters' counters a second after that, which excused a second's traffic. To be as strict, it must count them as the accounts return.

## Six later changes to tests

Another model, which had written none of them, judged these by reading.

| test | was it wrong? | is it as strict? |
|---|---|---|
| `TestARepeatedErasureSparesWhatTheMeterSentOnceItWasRegisteredAgain` (0ddee2e0) | No. It had found [a real loss](../bugs/backlog-dated-before-an-erasure.md). | For the time of a repeated erasure, yes. It no longer meets the loss, which now has its own tests, as a known issue. |
| `TestARestoredClusterTakesTheLostOnesPlace` (0ddee2e0) | Yes. One status that showed a stalled node ended a wait. | Yes. It still needs a status that succeeds, with the same figures. |
| `TestWhatOperatorsAskReachesBackPastSplits` (fa652818) | In part. It found a real bug, but also dated counter 3 after the copy of 5, which can then be a copy of 2. | Yes, with `TestALateReadingInAChildHidesNoFailedCopy`, which keeps the reading that is dated out of order. No expected answer changed. |
| `TestTheStoredSnapshotsAreInstalled` (3f9f3d7e) | Yes, for v6. A cluster of level 5 must refuse a node of level 4. | Yes. Earlier samples are sent as before. It left the short suite, and CI's full suite runs it. |
| `TestOnlyMemoryKeepsANodeInTheWrongStateForGood` (66e1110b) | Yes, since a zone that is too small now stays out on purpose. | Nearly. It counts the zone's share itself, so a zone that fits has no excuse. That commit does not demand the alert for a zone that is left out at the end. With that demand added, 2,000 cases passed. |
| `TestWhatTheSocketDropsIsCounted` (79dd58be) | Yes. It and two others demanded a socket option that the agent only warns about. | Yes. Only `ENOPROTOOPT` skips it. Of the other two, one gets the option from `openPort`, and the other sends one datagram at a time. |

Reading found no fault in fa652818's change to `explain`. It asks at most twice, and its new period allows just what the old condition did. A node of 0.5 ignores the new field, and answers as before.
