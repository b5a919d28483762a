# A backlog could be dated on the wrong side of an erasure

This is fixed. Agents of release 0.5 keep the fault, as `earlier-agent-dates-by-batch`.

**How it showed.** `TestARepeatedErasureSparesWhatTheMeterSentOnceItWasRegisteredAgain` failed on an overloaded machine, where its two reports had become over 10 s old, and so were backlog.

**The cause.** A batch had only `waited_ms`, which is its first report's, and a batch of backlog takes reports that were heard within 5 s of that one. A shard compares that date with the erasure's.

**What it does.** On real nodes, three meters were erased and at once registered again. Each had one report from before its erasure and one from after, 1.8 s apart. The Go client offered them at least 12 s later. Two runs gave the same result.

| how they were offered | the earlier reading | the later reading |
|---|---|---|
| Each alone | Erased | Delivered |
| Together, in order | Erased | **Acknowledged, and withheld** |
| Together, the later one first | **Delivered** | Delivered |

The loss takes a meter that sends within 5 s after its erasure, and is registered again with the same keys. The batch's first report can be any meter's.
The third row takes a queue that is out of order. By reading, a refusal can leave it so. That was not shown with the agent.

**The options.** Only the last was built.

| option | verdict |
|---|---|
| Date a batch by its last report, or give the shard's rule 5 s of grace | Erased readings would get through. |
| Let a batch span 100 ms, as a live one does | A quiet gateway would send nearly each report in its own message, on links that may be thin. A gap of 100 ms would stay. |
| End a batch at a report that is older than its first | It mends only the third row, and makes batches small just when an overloaded cluster refuses reports. |
| Have the node work the times out from `tmst` | It would cover old agents. But that counter is optional, wraps, and restarts with the forwarder. |
| A time in each `Report` | It breaks the bound of 32 bytes on top of a frame, and a resend would have to encode the report again. |
| A packed list in the batch, of the gaps between its reports | Chosen, as `gaps_ms`. A gap takes one byte up to 63 ms, and two up to 8 s. The list takes two or three more, and is left out if all gaps are 0. |

The spool, the agent's memory and the nodes' own form of a report had a time for each already. So only the client's batch and the intake changed, and no level is needed.
The intake now also judges by its own time whether a report is late, and whether a recalled one would pass the restore.

**The cost.** These are medians of three runs under cachegrind, each the difference between a long and a short run. The node's rows are `intake.BenchmarkLiveBatch`, whose counts
include the collector's work, and so varied by up to 600. The station's row timed only the filling of a batch. A report takes about 33 µs of all nodes' CPU. No whole cluster's CPU or disk was measured.

| for each report | instructions before | after | bytes before | after |
|---|---|---|---|---|
| The node, in batches of 1 | 5,122 | 5,210 | 84.0 | 84.0 |
| The node, in batches of 4 | 4,218 | 4,400 | 82.5 | 83.8 |
| The node, in batches of 32 | 3,954 | 4,162 | 82.1 | 83.1 |
| The station, in batches of 4 | 296 | 374 | | |

The station first took 421, since it subtracted two times for each report. The benchmark first repeated its frames, and so measured refusals. It now fails if it meets one.

**With release 0.5.** `TestTheTimesOfABacklog` in `experiments/releases` spools four rounds of readings, 2 s apart, on real processes. Every pairing delivered all 480.

| agent | nodes | readings were dated early by up to |
|---|---|---|
| 0.5 | Three new | 2 s |
| New | Three of 0.5 | 2 s |
| New | One or two new | 1 ms. That depends on the node that the agent reaches. |
| New | Three new | 1 ms |

With only two rounds the old agent showed no error, probably because a batch happened to end between them.

**The tests.** `commands.TestAnErasureDividesABatchOfBacklog` runs both orders and both transports on real nodes, and has the expected failure.
`client.TestEachReportIsDatedToTheMillisecondHoweverOftenItIsSent` and `intake.TestEachReportIsStoredWithItsOwnTime` draw times, orders and refusals at random. Both fail without the fix.
