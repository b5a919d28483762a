# The excuses that the tests of 0.6 still made

A model that compared the tests with the manual and the journal listed the rows below. Another checked each against the code of 0.7. [An earlier pass](../narrower-excuses.md) had narrowed the others.
No narrower check found a bug in the product. One known issue had its threshold wrong.

## Excuses

| row | the excuse | what was done, or why it stands |
|---|---|---|
| D72 | The simulation does not await a lone far frame until the budget has saved enough. | It stands, since that would add hours to each run. The tests of `core/shard` await such frames, in `farsearch_test.go`, `unpaid_test.go` and `farflood_test.go`. A frame in a new profile shares the excuse. |
| D74 | An erasure of any meter excused a once-erased meter's frames, and stations gave no gaps. | eaf3cde8 had ended that. Half of the stations still date a batch by its oldest report, and only a staged run has guessed times. |
| D75 | An erased reading had to be withheld only if all its copies had verdicts first. | It is narrowed, as the next section tells. |
| D76 | A shard that works at its full rate has no limit for trying its kept frames. | It stands. [The manual](../../docs/meters.md#late-keys) holds those frames "however far behind" the shard is. It must catch up within 160 s at the end of each run. |
| D77 | The slow backup ends its stall at half the disk. | The random runs still do, as the service ends such an export. `TestANodeRecoversFromABackupThatHasFilledItsDisk` now stalls until the disk is full, and requires the node to recover unaided. It passed 30 seeds of 30, on 24 MB. It also passed 8 of 8 on 8 MB, which `status` calls too small. A first form wanted half of that disk free again, and failed, though the other nodes used more than half too. Seed 87005973 no longer gives the run that it gave. |
| D78 | The audit judged no verdict of an agent's report. | One that credits a meter must now hold a frame which that meter sent with that counter, and must call it clean. Its deadline is still unchecked, since the audit cannot see the acknowledgement. The simulation still runs no restored cluster and no Go client. |
| D79 | Timed fault tests have a raised priority. | It stands. Promise 4 holds only while nodes get their processor time, and the priority shields them from other tests. Those that starve a node on purpose pause it with signals. |
| D80 | Three tests allow refusals, resends or one more verdict. | They stand, for [the reasons that their check gives](changed-tests.md). `TestSplitsRefuseNothing` and the fault tests of splits allow no refusal. |
| D81 | The pilot shows only a range in one case, and two tests use a mean of three draws. | They stand. [The manual](../../docs/pilot.md) gives that range's width, and the test requires it to hold the truth. Each draw must lie within 4 points of the mean of those before it, so one draw is held to a limit too, but to a wider one. |

### Erasures

The simulation now works out the latest time that a node can have given each copy: the time of its answer, or the present if it has none, less the wait that the station stated.
If all copies are dated before an erasure by more than the clocks are apart, the reading must be withheld. So must one whose copies were all acknowledged before it, whatever the clocks say.

The first form of this check missed a planted bug that ignores the stations' waits, on 10 seeds of 10. It judged only streams that were opened after the erasure, and the consumers' streams are old.
A stream now counts as opened no earlier than the frame was first sent. With that, and with more frames held back, `TestAnErasureTakesTheReportsThatAreOnTheirWay` catches that bug on 10 seeds of 10.

Few random runs have clocks that agree, so `-mix erasures` gives them those. The check passed 159 runs of that mix, 304 with right clocks and seven times the usual erasures, the 147 usual random runs, and 150 seeds of the staged test.

## Expected failures

| row | known issue | what was done, or why it stands |
|---|---|---|
| D82 | `H5-reader-cut-off` | It now opens real streams, of which 200 must all be served, and 1,200 must show the bug. Of 500, 17 were cut off, so the listed 600 was too high. |
| D82 | `L20-few-meters-among-strangers`, `V2-removed-node-believed`, `restore-refills-plain` | a43b607c had mended them. |
| D82 | `U14-replay-to-earlier-consumer` | It stands. It shows the server's part, and runs no client of 0.3. |
| D83 | `kafka-takeover-awaits-broker` | It allows 60 round trips at the listed 25 ms, where 48 are needed, and shows the bug at 50 ms. It does not time the standby's wait for its turn, without which 40 ms is still in time. |
| D83 | `T7`, with slow disks | 2c2f72e0 had made it pass with syncs of 1 s, and fail with 6 s. |
| D83 | `lossy-link-beside-dead-node` | It keeps its loss of 25%. The simulated links made verdicts late in 0 runs of 10 at 10%, in 4 at 20%, and in 8 at 25%. So no test has the listed tenth, which was seen on real links. |
| D83 | `T5`, `damaged-leader-awaits-backlog`, `shared-agent-overloaded` | They stand. Each stages the extreme of its condition, and none is listed with a threshold. |
| D84 | `erasure-withholds-heirs-reports`, `overtaken-reading-is-confirmed` | They are no longer known issues. |
| D84 | `restore-repeats-unwitnessed`, `T9`, `migrated-as-another-build` | **Not done.** The first still shows only a program's repeats, and the second no refusals. `.ci/run` still does not call the third, which needs old builds. |
| D85 | `T7` on starved nodes, `lossy-link-beside-dead-node` | They passed on any error that named a late verdict. They now fail on any other violation, or if over a tenth of the verdicts are late. That held on 50 seeds each. `T7` must also pass on nodes that are a tenth as starved. |
| D85 | `no-deadline-for-second-passes` | The pass must now end within two minutes once the nodes are no longer starved. On 16 seeds it took 1 to 25 s. |
| D85 | `T9`, `full-link-delays-commits`, `slow-link-and-disk-miss-deadline` | They had been given bounds already. All but the last still stop at the first seed that shows the bug. |

## Failures that were never traced

None of these tests was changed. The fault tests passed in both full runs of `.ci/run` whose logs were read, which is too few to show that a rare failure has gone.

| row | failure | why it stands |
|---|---|---|
| J72 | `TestOverload` once kept 69.7% of its peak, where 70% is required. | It compares a processor with itself at two moments, and a virtual machine can halve that one's speed unseen. A lower limit would be a weaker test. It was not run again, since it needs an idle machine. |
| J73 | `TestThreeSites` passed its 2 s on a busy machine. | The limit is the manual's, and stays. The one power cut of 2.1 s is still not traced. |
| J76 | Eight tests were mended for causes that were only inferred. | Those causes are still not confirmed. Each test failed once or twice in all, so a few more runs could show nothing. |
| J78 | The release check fails on starved cores. | Those runs are outside promise 4, and [their harms are known issues](starved-cores.md). The check was not run again, and it still does not require a replay to empty the list of doubts. |

## The check of these changes

A model that wrote none of the changed tests found them as strict as before, but for one case that is now mended: `T7` on starved nodes and `lossy-link-beside-dead-node` passed over a run in which only readings were late.
None failed by chance on busy cores: the Kafka takeover passed 1,080 runs on its simulated clock, and `H5-reader-cut-off` cut off at least 488 of its 1,200 streams in each of 19 runs, some of each under the race detector.
The simulation's changed scenarios gave the same results with and without the detector, and six runs of fault tests with real agents, one of them an upgrade from 0.6, passed the stricter audit.
