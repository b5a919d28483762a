# A check of the tests that were changed for 0.8

The checker is a model that wrote none of these changes. It read the changed and deleted tests between release 0.7 (8c77367e) and ada3f1eb, but for the deleted `experiments/releases`, and ran single tests only.
The rule is that no test's limits, timing, workload or seed may change to make it pass, and that a wrong or outdated test is replaced by one as strict. Plain removals of cases for levels 1 to 5 are not listed.

## Weaker, and now as strict again

| test | the change | what the check found |
|---|---|---|
| `TestAnAcceptedLossKeepsTheReadingsThatOneSurvivorLacks` | The fleet was stopped before the power cut. | The repeats are the documented ones: the survivor's last entries, renumbered after the jump. It runs under traffic again. Only readings that the survivor does not know to be committed may come again, once, unchanged and in place, and at most a second's worth. 32 seeds pass. With that boundary moved by one reading, two of six fail. |
| `pilot.TestAccuracy` | 8 points in place of 3, wherever the pilot itself found collisions. | It finds 12% in `bytes`, so an old case was loosened. The old models have 3 again, and the demodulated ones 6. `bytes/storm/water` was 1.2 off, and `day/normal/water` 5.6. |
| `TestBacklogMovesWhileSomeShardsWait` and its neighbour | Refusals came at once after 1.5 s, and the expected failure went. | A quiet node's credit never binds. With the old workload 10 of 12 waiting shards now pass, and 11 stop the backlog. Both workloads run, and `waiting-shards-slow-backlog` is listed again. |
| `TestFramesOfAnOutageReachTheNetworkServerLater` | The case across a restart was dropped. | The server got 0 of 60 frames. That loss is mended, and the case is back. |
| `TestALateReportIsErasedThoughOneClockIsFarAhead` | Three tests replaced it. | They are as strict, but the fix narrowed a promise: see below. |
| `TestANewSessionKeepsItsMetersFrameVersion` | Another test overwrote it. | It is back, and passes. |
| `TestNodeWithAnOldTopologyDoesNotCallAnUpgradeUnfinished` | It went with level 2. | It applies to level 7 too. It is back, and passes. |
| `TestNothingMovesUnlessOneNodesNetworkIsAtFault` | Ten minutes in place of an hour. | It has the hour again, and passes. |

## Weaker, and still so

| test | what is given up |
|---|---|
| `TestEncoderFitsASmallMicrocontroller` | An encoder with `full` takes 2,180 bytes of stack, where it took 1,224, and 361 more of flash. `-DREWEAVE_NO_FULL` has since been added, and is held to the old limits. |
| `TestAFullIndexFindsItsMetersAndFewOthers` | It allows 0.03 false hits in place of 0.025, and gets 0.028. In return it demands 0.99 of the senders in place of 0.97. |
| `TestALongOutageOfTheNetworkServerCostsItNoFrames` | With no forwarder, an agent keeps 1,024 missed frames, where it had a quarter of its spool. That is now `no-forwarder-drops-missed-frames`. |
| `TestALiveFrameDoesNotOvertakeItsMetersSpooledOne` | Its successor covers only a site with a forwarder. Without one, a live frame can still overtake, as the manual says. |
| The station's storm tests | Their limits are tighter, but their node now sends invitations. Three of 0.7's versions fail, and so describe a new station beside a node of 0.7: after an outage of 40 s it drains up to 16 s late, where 2 s were allowed. |
| The forwarder's stop tests | They queue 4 readings in place of 20, since the next forwarder sends a long queue, which a new test checks. That needs level 7, so by a reading of the change, a stop at level 6 leaves the queue to a replay. |
| `TestRestartUnderACrowd`, which is new | Its crowd got a low priority, and its limit for the last station holds only from five cores up. On three busy cores that station took 23 s at the old priority and 37 s at the new, with no violation. The limit for service is unchanged. |

## As strict, or rightly gone

| tests | why |
|---|---|
| `TestCommandsOutlastCutsAtTwoNodesOfFive` | It is an expected failure. With 50 meters an import needs every leader, so the bug no longer depends on chance, and its control is stricter. |
| The rest of `test/faults` | No test of 0.7 has changed. |
| The other tests of fitness | A node that is short of CPU now gives up work, one good look no longer ends a trouble, and a link counts as slow from 100 ms in place of 80. Those are the design, and new tests hold them. |
| `TestAnUnpaidSearchIsMadeAgainBehindManyNewerFrames` | It waits a quarter longer for strangers' searches to end, since those have a quarter more ways to try. The delivery's deadline is the same. |
| The search's, the lobby's, the historian's and the intake's | Each follows a new mechanism, and asserts as much or more. |
| `test/formats`, and the shards' frozen logs | Older data goes through the migration, and must otherwise be refused unchanged. |
| The simulation's levels and planted bugs | It has fewer excuses than before, and plants the same bugs. The checker did not run those. |
| The expected failures of programs before 0.7 | Those programs are no longer supported. Nothing was mended. |
| The clocks', the loading job's, the manual's, and those of status, kept frames, disabled devices, doubts, handshakes and the player | Each is as strict or stricter. The README's test now checks counts of known issues, and the list's own test still checks the names. |

## The shortened pages

The pages on meters, `sync`, backups, resending, cold sessions and the simulator had lost about 70 limits, reasons and promises that still hold, such as that a replay of a sparse span gives only its readings in doubt. They are back, in about 800 words.
Details that an error message or `--help` gives were left out. The page on upgrades had lost no step. The page on formats lost its tables of what each level added, and a few samples of those were all found in the code.

Two changes were checked against the promises, by reading.

- **Leaving one fast clock out** (c05c658a) narrowed one. An erasure before an outage needed one clock that had not been set back, and then needed two. Since 1e8d1802 a clock is left out only for an erasure that the leader has run through. What remains is `fast-clock-after-a-restart`.
- **The room for lookalikes** (67064486) narrowed none. No page promised five eighths, and the fleet's frames beyond the room are refused, not lost. But it could take nearly all the room of rebuilt frames, which 45045ece mends.
