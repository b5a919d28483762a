# A missed join lost its readings once the device was disabled

**Shown** on real processes, with a stand-in for ChirpStack, by a tester, which was a model. Five meters joined unannounced, sent 50 readings, and were disabled before the next round. The round fetched their sessions, and none of the readings came.

**Cause.** `RemoveMeters` only compared a disabled device's sessions with the stored ones, and ignored one that it did not have.

**Fix.** From level 6 on it stores such a session first (`registry/unseen.go`). If the meter is still enabled in the cluster, the session is put as a join's would be, and lapses with the others at that round.
If the meter is disabled already, the shard starts and ends the session in one entry, lapsed from the start. It then delivers nothing until the device returns.
In both cases the shard takes only an address and network key that it has never known, so a disabling neither brings back removed keys nor makes a twin.

`sync` hands in a join's session in the same way if the cluster refuses it for a meter that was removed. So a device that is enabled, and joins twice during an outage, loses neither session.

**Also considered.** `sync` could put the session and then disable it, with no new level. But that would enable a disabled meter for a moment, and so deliver what it had sent meanwhile, or stop another meter that has the same keys.

**What remained** was `new-device-disabled-unseen`: the cluster took no keys for a meter that it does not have. That call looks just like one for a meter that was removed over three days ago because its keys leaked,
or for a leftover device whose keys another EUI now has. To store those would deliver forged frames, or another meter's. ChirpStack's `updated_at` would date only the last edit of any kind.
A later attempt got no further than a design. A device that was created within three days cannot be a forgotten removal, so `created_at` would rule out the first case. But a device that was created with a mistyped EUI, disabled and created again looks the same, and a round may meet it first. Its twin's readings would then come under the wrong EUI.
It would also miss the usual device, which is created long before it is installed. The next to try is to remember removals for good, as erasures are, and to store such a session only once a whole round has shown no twin.

A third attempt, by a model, was a patch that stores the session of a meter that no home lists, with four tests. It delivers the new device's three readings, and passes the two tests of `unseen_test.go` that guard removed keys. It was not landed, since two cases that pass today then fail:

| case | with the patch |
|---|---|
| A leftover is met before the device that now has its keys. | The leftover gets that device's 3 readings, under the wrong EUI. |
| The same, in the other order. | Right, so waiting for the round's end would do. |
| A device was disabled before the cluster first met it, and still sends. | Its 3 readings are delivered. If its keys had leaked, they may be forged. |
| A meter was removed ten days ago. | Right, but its home still listed it in the test, so a forgotten removal was not reached. By reading, `wasSeen` refuses an archived session too. |

So a fix needs evidence that the device was enabled when it sent, and a field that tells such a call from an earlier `sync`'s. `sync` could keep on disk the devices that it last saw enabled with no session. That was not built.

**The fix, at level 7,** has one piece of evidence for each of those cases.

| the danger | what rules it out |
|---|---|
| The meter was removed, and its keys may have leaked. | Its home [stamps each removal for good](old-answer-undoes-a-removal.md). |
| It is a leftover, and another device has its keys. | `sync` asks again only once a whole round is stored, and then sets `store_if_unknown`. The shard refuses keys that it has known, and `sync` vouches for neither of two disabled twins. |
| It sent the frames while it was disabled. | The session starts and ends in one entry, lapsed as of ChirpStack's `updated_at`. Later frames wait until it is enabled. |

A review proposed only the first two, which fail the third case in the table above. `updated_at` is only the last edit, but that bounds the disabling from above, and a known device likewise delivers until the round that finds it disabled.
A device whose EUI was mistyped, and whose successor is not yet at the server, gets the frames that the server took as its own. Any round before its disabling would have done the same.
The second question costs two requests a round for each disabled device that was edited within a week. A round that had to leave out an application vouches for none.
Its tests are in `registry/unknown_test.go`, and `metersync.TestANewDeviceThatIsDisabledBeforeAnyRoundDeliversWhatItSent` runs real nodes.

**Cost.** A disabling with sessions takes two more commands for each shard, which list and describe. Each session that a device gets while disabled keeps a row until the device returns. `Put.as` and `Former.dormant` are new fields.

**Tests.** `TestAMissedJoinIsDeliveredThoughItsDeviceIsThenDisabled`, `TestKeysThatADeviceGetsWhileDisabledWaitForItsReturn`, `TestADisablingBringsBackNoKeysAndTakesNone` and `TestJoinsInAnOutageLoseNoReadingsOfADeviceThatWasJustEnabled`.
The model in `TestDeliveriesFollowWhatBecomesOfDevices` now misses joins too.
