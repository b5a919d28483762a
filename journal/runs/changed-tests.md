# The tests that were changed with the fixes

A model that had written none of these changes checked them on 8a898b7b.

## Assertions that were wrong

| test | why the old assertion was wrong | what holds its strength now |
|---|---|---|
| `TestAPilotForetellsTheGain` | It held one draw to 4 points. The manual allows the pilot to be 3 points low, and chance to add about 1.6 at this sample's size. A right pilot could therefore fail. | The mean of three draws has the same limit, and detects a bias of over 4 points more surely than one draw does. |
| `TestARoundLeavesRoomForJoinsUnderARateLimit` | It allowed one refused join however long it ran. A round must try the limit again now and then, and each try may meet a join. | `TestARoundCrowdsOutOneJoinOfTwelveAtMost` has the old limit, for the pacer on a simulated clock. |
| `TestARebuiltFrameIsNotKeptBelowTheFourthLevelOrDeliveredAfterAnErasure` | It required that no rebuilt frame be kept at an erased meter's address. Until keys verify a frame, nothing says whose it is, so that rule also gave up the frames of other meters there. The promises are that the frame is never delivered, and leaves the disks within four days. | That test requires the first, and `TestARebuiltFrameThatIsKeptAfterAnErasureGoesInTime` that the frame expires in time. |
| The 2 minutes of a test of commands | [It measured the machine](../bugs/Z1-pilot-timeout.md). | Every step has that limit, the tests' own calls included. |
| `TestRunsSplitEveryShardAndFollowTheChildren` | It allowed no refusal, but a leader must refuse reports while a commit is a second late. On one core beside ten busy loops, a run was refused 339 times, with waits of 2 s. | A refusal still fails it unless something waited for a second. `TestSplitsRefuseNothing` and the fault tests of splits allow none at all. |
| `TestAnImportAndItsSilentMetersOutlastSplits` | It required every meter to count as added. On a busy machine a node can be given up after it has stored meters, and those [count as known](../bugs/U13-untrue-status.md). That bug has its own test. The one failure did not repeat in 30 runs under load, so its cause is not proved. | It requires the two counts to add up. `TestImportsBesideSplitsCountEachMeterOnce` requires the exact count in the simulation, where no answer is lost by chance. |

## The simulation

- **Hunts of 1,000 seeds were less strict.** Only the default seeds are known to pass, so a seed that failed anyway counted as a catch. A catch now counts only if its seed passes without the planted bug. That the default seeds catch each bug cannot be required, since any change to the code gives each seed another run.
- **The bug of splits that was planted again is as strict.** With only its added edit, the scenario passes all 40 seeds of a hunt, so the catch is of the original slip.
- **`checkGraces` is as strict as before, but seldom reached.** A second grace begins when a shard's clock sees the first one end, and the check now waits for that. It goes by the slowest shard. With a grace that is renewed for ever, 183 runs passed under either form. `TestAReplacedSessionLastsWhileItIsHeard` catches that.
- **`TestAFullDiskStandsInForALostNode` became an expected failure** when [its fix was undone](../bugs/H3-full-disk-catches-up.md).

The other changes from e4cd3486 to 8a898b7b add cases, or move code unchanged, as with Kafka's `listAsEmpty`. `TestASplitIsRefusedWhileItWouldDoHarm` lost a wait, which makes it stricter.

## Fixes that were undone, to see their tests fail

These all failed: `TestRecentRecordsNeedNoDisk`, `TestNoCopyWaitsForADiskThatHangs`, `TestARegrownMetadataGroupOutranksTheChangesThatItMissed` and `TestARestoreByTheLastReleaseShows`.
`TestAnHeirFindsItsOwnRecordsAndShedsTheOthers` failed both with a sync at the split and with none at the checkpoint. Nothing required a status to use the reader that needs no disk, and `TestAStatusWaitsForNoRead` now does.

## Expected failures on real clocks

Those of 8a898b7b were read, and repeated under load: the commands' 20 times, four of the forwarders' 15 times, and the pilot's 8 times. None failed. The test of `U10-spooled-frame-outlives-erasure` read the feed without waiting for it, and now waits.

One ordinary test had a small chance of failing. In `TestThePilotsRangeHoldsTheTruthWhereDamageFollowsTheSignal`, the low end of `spread`'s range was 75.9 to 77.5% in 8 runs, and must not pass 78.4. That is about three standard deviations. It now holds the mean of three draws to the same limits, as `TestAPilotForetellsTheGain` does.
An attempt to make it deterministic failed. Even with the log's own times, two runs' samples differed in about 20 copies, since the order of arrival decides which copies are matched.

## A second check

Another model checked the changes from 8a898b7b on, and among them the three looser checks above.

- **Refusals during a split.** A refusal for a full disk is retried after a second, so it would have excused itself. It now always fails the test. The other reasons in use are retried within 0.3 s.
- **The import's counts** are as strict about what is promised. The simulation requires the nodes' exact counts, and the client's own tests require their sum.
- **`readKept`** excuses only a damaged record, in a child shard, on a node that was refused a read in the last 15 s. The frame must still be delivered.

`TestStationMovesWithoutResending` failed once on a busy machine, in a run that took 0.77 s for 19 reports. A station resends what the node that it leaves has not answered in 300 ms, and the test assumed that its own node is never so slow. It now allows resends only if some report waited that long, and never of a report whose acknowledgement had come.

## A third check

- **`TestStationMovesWithoutResending`** first excused resends in any run of 300 ms, though a move alone waits up to 160 ms. With the narrower excuse, it caught two planted resends in 15 runs of 15, as the test of 94be405 did. It passed 100 runs under the race detector, beside 24 busy loops on three cores.
  No form of it catches a station that hangs up at once on the node that it leaves. `TestALinkThatIsLeftAndAnswersPromptlyCausesNoResend` does, on a simulated clock and with no excuse.
- **The pilot's range** was checked by reading. Its limits are the same, and a mean shows a bias beyond them more surely than one draw. Wider scatter would hide in a mean, but draws that differ by over 4 points fail too.
- **`mayBeUnread`** was checked by reading, and is stricter than 94be405, whose limit on the count of missing verdicts still applies. Its last change adds only noise or damaged copies that show an erased meter's address.

## A fourth check

A model that wrote none of the fixes read every change to an existing test from 03077ee7 to 2142fce9. Two had become less strict than they need be, and were mended.

- **`TestStationMovesWithoutResending`** let a wait of 300 ms excuse a station that came back to the node that it left. A station dials that node again only after giving it up as silent, so only a wait of that length is an excuse now.
- **The simulation's limit on a kept frame's age** had begun to add `Behind`, which the shard itself computes, so a stamp that never cleared would pass. The old limit cannot return, since a leap rightly puts a shard behind, for up to 384 entries in the default random runs. A shard may now say so for at most 1,280 entries after a leap. A planted stamp that never clears failed `TestSingleFaults` within 30 seeds, and 200 runs of new seeds passed without it.

These differ from what they were, and stay so. They were checked by reading.

| Test | What changed | Judgement |
|---|---|---|
| `TestAnotherProgramTakesTheLastByte` | It waits for a half-used disk before it takes the rest. | It is milder. The case that it no longer reaches is the expected failure `shared-disk-keeps-replica-out`. |
| `TestLeaderThatCannotCommitTakesFewCommands` | It allows 160 entries with a command, in place of 240 entries of any kind, and requires at least one. | It is about as strict. Its author measured 133 to 153, and the stations' traffic no longer decides the result. |
| The simulation's failed delete on a full disk | The fault was left out for a while, and is back. A node may panic and be restarted, but only if it was refused something and the error is both EIO and ENOSPC. | That exit used to fail a run. It is a documented one, and the audit still applies after it. |
| `TestAParentKeepsThatEntryThoughItsOwnLogIsTooLongToCarry` | The log must be short only once the children are led. | It is milder about the disk, which is the fix's cost. It now forbids the snapshot that it used to expect. |
| `TestFailuresAtACrowdedAddressRiskNoMoreThanTheSumAllows` | It replaces an expected failure, and allows a credit beyond the bucket. | Its limit is looser. `TestTheCapHoldsWithAnyNumberOfShards` counts the credit under the same cap, and three tests' shares of income fell by 0.02 to pay for it. |
| `TestASmallShardBelievesPlainFramesAtACrowdedAddress` | Its expected failure moved from 41 meters to 161. | It is stricter, since 41 and 160 must pass. |
| The tests of rounded EUIs | They expect more refusals. | They are stricter about wrong EUIs, and milder about honest lists, which is the fix's cost. |

The other changes add cases or assertions, turn expected failures into plain tests, extract helpers, or follow a change in the product.

The new and changed tests that wait for a real clock ran at least 15 times each on a loaded machine, and most also under the race detector. None failed. The four tests of splits in `internal/replica`, of which one is an expected failure, also passed 165 runs in which the process was stopped at random for up to 1.5 s.
No new test depends on the time of day: those of tomorrow's partition set the forwarder's clock, and any other forwarder first looks ahead after five minutes.

## A fifth check

A model that wrote none of them checked the fourth check's two mends, and every change to an existing test in `test/faults` and `internal/store/feed` from 6157d417 to 3315c11d. None of those changes touches a time limit, a workload or a seed.

| test | judgement |
|---|---|
| `TestStationMovesWithoutResending` | The mend is sound. A station that was made to dial the node that it leaves failed 20 runs of 20, and the real one passed 20. |
| The simulation's limit on a kept frame's age | The mend is sound, also with its later allowance of 20 s for a busy shard. A planted stamp that never clears failed 2 of the first 40 seeds of `TestSingleFaults` by this check. All 40 pass without it. |
| `offerToNobody` | It is stricter at an address that no meter has had, where only `unknown_meter` now passes. Elsewhere it also allows `unconfirmed`, for a frame with a good CRC whose verdict names no meter. That is milder, but the old list was wrong, since [such a verdict is required](../bugs/verdicts-confirm-a-guessed-mic.md). A delivery still fails it. |
| `readFromNode` | It is as strict. Its cursor now names its history, as a real client's does. |
| `TestAFeedThatWasTrimmedPastItsCheckpointRestarts` | It is as strict. Its start became a helper, which waits for the writes that the checkpoint needs anyway. |
| The rig's delays, sites and registrations | They add settings and a count of bytes, and leave the old tests' values as they were. |

## A sixth check

A model that wrote none of them read these changes. It ran none of them.

| test | judgement |
|---|---|
| The simulation's `checkCatchesUp` (331e23cf) | It is looser about time, since a leader that says it works at its full rate has no limit during the run. So wasted work can pass. It is as strict about a shard that is stuck, which must now catch up within 160 s at the end. A put alone no longer earns more time. |
| The simulation's stalled backup (71ec5551) | It is milder, but still harsher than the service, which ends a backup at an eighth of the disk and not at half. It avoids the state of seed 87005973, in which no checkpoint fitted, and does not show that the product recovers from it. |
| The teardown of small disks (b42d5d47) | It is as strict. Each node was already killed in a cleanup, and that now happens before its disk is unmounted. |

## A check of 1baf10bf and 3f3d1d7e

A model that wrote neither planted bugs in the product.

| test | judgement |
|---|---|
| `TestDeliveriesFollowWhatBecomesOfDevices` | It is as strict. With a put that drops its changes of settings and its suspensions, the old and the new form both failed at the first case of the same seed. `Router.Execute` never writes to its caller's command, so the mock's copy hides no race of the product. |
| `TestExternalIDsOnDiskOutlastASplitAndARestore` | It was as strict. Both forms caught a second copy of the id that the erasure missed. But neither caught a backup that keeps deleted records, since that shows for only some ids: 13 of the first 30, and not the one that was erased. Why it spares the others was not traced. The test now erases 30. A purge that never happens is left to `TestAnErasedIDLeavesBackupsAtOnceAndTheDiskAtTheNextSpill`, which caught it. |
| `TestOpeningAClusterRepeatsTheRecordedRevocations` | It was milder, and hid [a bug](../bugs/revoked-holder-not-told.md). The change is undone. The strict form failed 2 runs of 2 when `cluster recovered` repeated no revocation, and passed 15 of 15 under the race detector on busy cores. |
