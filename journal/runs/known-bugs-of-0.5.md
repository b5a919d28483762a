# What became of the known bugs of 0.5

A model that wrote none of the fixes compared the tests of ca0658d6 with those of d41f45e4, bug by bug. Most expected failures are now ordinary tests under their old names. This page has all the others.
All 97 tests of both kinds passed in one run on 7628fd02, and none was skipped.

## Still listed

`U5` stays for `plain` and version 1 of the frame, as planned. The fix of `U14-replay-to-earlier-consumer` [was built and undone](../bugs/U14-earlier-consumer-misreads-erasure.md).
`T1`, `T2`, `T4` and `crash-loop-voids-a-mark` stay, since an old disk must catch up before it votes. So do the sixteen that rest on an assumption. Each is among the [known issues](../../docs/known-issues.md).

## Tests under new names

| bug | test |
|---|---|
| `fopts-with-port-0` | `TestUplinksThatNoFrameCanCarry` |
| `outage-splits-copies` | `TestSpooledCopiesOfOneTransmissionMeet` |
| `rebuilt-new-range-lost` | `TestFramesOfANewRangeAreRepairedAfterAnOverload` |
| `disabled-keys-stay` | `TestADisabledMetersKeysLeaveTheMemoryAndAcceptNothingNew` |
| `split-multiplies-kept` | `TestShardsAreSplitOnlyWhileARebuiltNodeHasRoomForTheirKeptFrames` |
| `spooled-by-a-wrong-clock` | `TestOnlyTheReportsOfAnotherBootHaveUncertainTimes`, `TestAJumpThatNoAgentNotedMakesATimeUncertain` |
| `erasure-misses-overruled-children` | `TestTheChildOfAnUndoneSplitHoldsUpAnErasureUntilItIsDiscarded` |
| `U1-restart-or-backlog` | `TestBelowAHandoverNoTimeOfDayShowsARestart` |
| `restart-taken-for-backlog` | `TestNoTimeOfDayClosesASyncedMetersCounters` |
| `repeat-overtakes-kept-frame` | `TestARepeatThatOvertakesItsKeptFrameIsNotCalledTooOld` |
| `U2-counter-reused-within-a-second` | `TestACounterThatIsUsedAgainWithinASecondIsOnlyPresumedACopy` |
| `true-copy-called-too-damaged` | `TestALateCopyThatHasLostItsTagCallsNoReadingLost` |
| `U7-rescued-too-high` | `TestACleanCopyTakesBackItsRescueOrIsCountedAsUnchecked` |
| `U13-bursts-called-silence` | `TestAFleetThatSendsInBurstsIsSilentOnlyAfterItsLongestPause` |
| `U13-new-meters-called-known` | `TestAMeterWhoseFirstAnswerWasLostCountsAsPerhapsNew` |
| `unnamed-restores-mix` | `TestAFinalUpgradeNamesARestoreThatHadNoName` |
| `lost-name-misses-readings` | `TestANameThatEveryShardHasLostMissesNoLaterReadingUntold` |
| `restore-revives-old-appskey` | `TestARestoredClusterDecryptsNothingWithAKeyThatHasChangedSinceItsBackup` |
| `restore-forgets-later-holders` | `TestARotationCutsOffNoStationThatFirstConnectedAfterTheBackup` |
| `old-nodes-backup-lacks-consumers` | `TestARestoredRosterIsNotWholeUntilItWouldHaveForgottenWhatItLacks` |
| `T3` | `TestAReturningNodeStandsInAtOnceInAClusterFromTheSecondLevel` |
| `reissue-after-step-two` | `TestANodesCredentialIsIssuedAgainOnlyIfItOpensItsData` |
| `crashed-holder-listed-late` | `TestAReplayDoesNotLeaveOutACrashedHoldersReadingsInSilence` |

One of the two tests of `L12` gave way to [a refusal](../leaving-old-levels.md).

## Wrong answers of the commands and the dashboard

| what was wrong | test |
|---|---|
| A history hid what a restore had forgotten. | `TestAMetersHistoryShowsWhatARestoreHasForgotten` |
| A consumer was not told what it had missed. | `TestARestoreKnowsWhatEachConsumerMayHaveMissed` |
| `report` claimed a saving of airtime. | `TestAReportClaimsNoSavingAndNoShareOfAnEmptyDay`, `TestOnlyAMeterThatWaitsForAnAnswerIsSparedARetry` |
| `explain` and histories misstated what had expired. | `TestExplainAndHistorySayWhatHasExpired` |
| A consumer had two lags. | `TestAConsumerHasOneLag` |
| Undone work gave exit code 0. | `TestAnExitCodeTellsOfWorkLeftUndone` |
| A frozen node made the rates leap. | `TestRatesHoldWhileANodeIsFrozen` |
| The Lost card showed an estimate as a count. | `TestBrowserShowsTheRatesOfAKnownFleet`, `TestASilenceIsMeasuredByTheMetersIntervalsAlone` |
| A returning meter's history had no gap. | `TestAHistoryMissesWhatTheReportDoesOfAMeterThatReturns` |
| The worst-served meter left the list at a rejoin. | `TestTheWorstServedMeterStaysListedThroughItsRejoins` |
| A long history's counts were cut short. | `TestAHistoryThatWasCutShortSaysAtLeast` |
| A rebuild was called unavailable. | `TestAssess`, `TestANodeThatHasYetToMeetALeaderDoesNotSpeakForTheCluster` |
| The page had seven smaller faults. | `TestBrowserLetsAnEUIBeTypedThroughTheFirstRecovery`, `TestBrowserAsksAgainOnceTheClusterAnswers`, `TestBrowserExportsWhatTheFormSays`, `TestBrowserListsStationsUnderARestingMouseAndTheirHeadings`, `TestASimulatedRunLeavesOnlyItsOwnStationsKnown` |

## Losses that 0.5 did not list

| loss | test |
|---|---|
| A misdated frame closed a backlog. | `TestNoTimeOfDayClosesASyncedMetersCounters` |
| A first import closed counters that stations held. | `TestAFirstImportLeavesOpenTheCountersThatAStationStillHolds` |
| A fleet that sends often lost open counters. | `TestALostCounterStaysOpenForAWeekHoweverOftenAFleetSends` |
| Repair spent the budget that an intact frame needed. | `TestAnIntactFrameIsSavedUpForThoughRepairWouldSpendAll` |
| The frames of twins and of suspended sessions expired. | `TestTheFramesOfASuspendedSessionAndOfTwinsWaitForTheOperator` |
| A rebuilt frame lacked room, or its search. | `TestARebuiltFrameAfterAJumpHasAsMuchRoomAsAnIntactOne`, `TestARebuiltFrameThatFindsNoRoomStillWaitsForItsKeys`, `TestARebuiltFrameGetsItsSavedUpSearchAfterAnElection` |
| `sync` could give garbage. | `TestTheTagOfVersion2ProvesTheAppSKey` |
| Saved state was mislaid or rotted, or a snapshot took history. | `TestFilesThatEveryNodeLackedCanBePutBack`, `TestSavedStateThatRotsIsSavedAgain`, `TestASnapshotTakesAwayNoHistory` |
| A damaged record stopped `accept-loss`. | `TestADamagedRecordHoldsUpNoAcceptedLoss` |
| An erased reading went to the network server. | `TestReadingsWaitInOrderWhileTheirShardCannotBeAskedAboutErasures` |
| `tail` repeated lines on a full disk. | `TestEachLineIsPrintedOnceWhicheverSavesAreMade` |
| Kafka lost part of a transaction. | `TestATopicHasEachReadingOnceWhicheverPartitionsLoseTheirEnds` |
| The agent lost joins while it tried a silent address. | `TestNothingIsLostAtASilentAddressOfTheServer` |

A reader that is no witness of a restore is listed, as `restore-repeats-unwitnessed`.
Strangers' frames can still [use up the risk budget](../bugs/L2-lone-far-frame.md) until a far frame expires. Promise 2 states that limit, and only its case of a late `plain` frame has an expected failure, `lone-frame-far-behind`.

Two leads from ca0658d6 were each seen once, and have not been traced. After an outage of 35 s, 6 of 10,554 readings with two complementary copies ended as `too_damaged`, which [0.6 does not show](outages-traced.md#copies-that-make-a-whole-frame). And 27M meters met 50,880 refusals in the first 7 s of load after their import.

## Who tried to break each fix

| fixes | check |
|---|---|
| Version 2, refused input and uncertain times | [frame](check-of-frame.md) |
| The second pass | [second-pass](check-of-second-pass.md) |
| Cold sessions | [cold-sessions](check-of-cold-sessions.md) |
| Erasures beside data that was set aside | [finds](check-of-finds.md#fixes-that-had-only-been-read) |
| Verdicts and figures | [counters-and-figures](check-of-counters-and-figures.md) |
| Proved targets, fencing, `tail`, replays and stranded readings | [edges](check-of-edges.md) |
| Loading jobs, an owner's settings, the agent's relay and a wiped node's port | [finds](check-of-finds.md#fixes-that-had-only-been-read) |
| Named histories and the shut cluster | [named-histories](check-of-named-histories.md) |
| Checkpoints that wait | [replication](check-of-replication.md) |
| Old releases, and the commands' answers | [upgrade-and-answers](check-of-upgrade-and-answers.md) |

The blanking of moved frames takes days, so its tester only read it.
