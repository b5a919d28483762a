# A backlog can be dated on the wrong side of an erasure

This is open, as `backlog-dated-before-an-erasure`.

**How it showed.** `TestARepeatedErasureSparesWhatTheMeterSentOnceItWasRegisteredAgain` failed on an overloaded machine, where its two reports had become over 10 s old, and so were backlog.

**The cause.** A batch has one `waited_ms`, which is its first report's, and a batch of backlog takes reports that were heard within 5 s of that one. A shard compares that date with the erasure's.

**What it does.** On real nodes, three meters were erased and at once registered again. Each had one report from before its erasure and one from after, 1.8 s apart. The Go client offered them at least 12 s later. Two runs gave the same result.

| how they were offered | the earlier reading | the later reading |
|---|---|---|
| Each alone | Erased | Delivered |
| Together, in order | Erased | **Acknowledged, and withheld** |
| Together, the later one first | **Delivered** | Delivered |

The loss takes a meter that sends within 5 s after its erasure, and is registered again with the same keys. The batch's first report can be any meter's.
The third row takes a queue that is out of order. By reading, a refusal can leave it so. That was not shown with the agent.

**The options.** None was built or measured.

| option | why not |
|---|---|
| Date a batch by its last report, or give the shard's rule 5 s of grace | Erased readings would get through. |
| Let a batch span 100 ms, as a live one does | A quiet gateway would send nearly each report in its own message, on links that may be thin. A gap of 100 ms would stay. |
| End a batch at a report that is older than its first | It mends only the third row, and makes batches small just when an overloaded cluster refuses reports. |
| Add each report's offset in time to the batch | This is the fix. It changes the stations' protocol, its bytes for each report and the nodes' intake, and came too late to be tested for 0.6. Older agents would keep the bug. |

**The tests.** `client.TestBacklogThatWasHeardAfterAnErasureIsDatedAfterIt` and `TestBacklogThatWasHeardBeforeAnErasureIsDatedBeforeIt` show the wrong dates on a fake clock. `shard.TestAnErasureCoversWhatWasHeardBeforeItHoweverLateThatComes` shows that a shard goes by them.
