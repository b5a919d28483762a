# Seeing each test fail

The tests for some of d50e014's faults were written together with their fixes, so nobody had seen them fail. Most cannot be built on that commit. So each fix was taken out of a copy instead, one part at a time.

| fault | what was taken out | the test that failed, and how |
|---|---|---|
| A step of the clock erases history | The age follows the time of day again | `TestASteppedClockErasesNoHistory`: 384 of 400 verdicts are deleted, as in d50e014 |
| Consumers that stop reading take all memory | A batch is filled before the stream's turn | `TestConsumersThatStopReadingHoldLittleMemory`: 526 MB against 256 |
| | The budget for unpacked records | The same: 769 MB |
| | The budget for batches | `TestThoseWhoStoppedFirstMakeRoomForThoseWhoRead`: nobody is cut off |
| | The closing of the connection | `TestNodeHangsUpOnConsumersThatStopReading`, which is new |
| A relay's frame takes the wrong key | The key for port 226, in Go | `TestARelayEncryptsWithItsNetworkKey`, the published vectors, and `TestARelayedFrameIsNoReadingOfTheRelay` |
| | The same in C | `TestCEncoderMatchesGo` |
| | The label `relayed` | `TestARelayedFrameIsNoReadingOfTheRelay` and `TestARelayedFrameIsNotPrintedAsTheRelaysReading` |
| A wrong AppSKey is invisible | The fingerprint, the count of changes, or the label on corrections | `TestReadingsUnderAWrongAppSKeyCanBeToldAndCorrected`, each time |
| | The line in the log, or the watch for random payloads | `TestAWrongAppSKeyIsNoticedAndItsReadingsAreCorrected`, each time |
| `strong` breaks the dwell limit | The limit in the Go encoder | `TestNoFrameIsLongerThanItsRegionAllows` |
| | The same in C | `TestCEncoderMatchesGo` |
| | The mark in `frame layout` | `TestFrameLayoutGivesTheLongestFrameAndMarksTheDwellLimit` |
| A new pod has no marks | The manifest is d50e014's | `TestMarksOutliveAPod` |
| The first state is deleted too soon | The deletion does not depend on the wait | `TestPodsStartFromEmptyVolumes` |
| | The wait is 30 s | **None.** That test now requires 10 minutes, and fails |
| | The advice of a node that finds no state | `TestANodeThatFindsNoStateSaysHowToRecover` |

The closing of a stalled consumer's connection had been tested only with a stand-in. The new test opens 2,400 streams to a real node, and reads none. The node closes the oldest connection, and that consumer resumes from its cursor with nothing missed.

## A planted bug that went unnoticed

[The simulation of whole clusters](harsher-simulation.md#bugs-that-were-planted-afterwards) had missed "a mark vouches for a disk whose log is older". Two checks stand in its way, and either is enough there.
A replica compares its own log with its mark. Before that, its node compares the end of the whole log with all marks.

| taken out | 100 runs of `TestOverlappingFaults` | caught elsewhere by |
|---|---|---|
| The replica's check | Pass | `TestMarkShowsAnyOlderDisk` |
| The node's check | Pass | No test of package `replica`. Now `TestNoGroupOfARestoredDiskCountsAsCurrent` |
| Both | Replicas diverge, on at least four seeds | |

The first attempt's edit was not kept, so it is an inference that it took out only one. The bug is now in the list, planted in both places.
