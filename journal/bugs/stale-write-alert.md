# An alert outlasted the failure of writes

**Found** by a model that tested release 0.5. It saw it once, and could not repeat it. Reading the code gave the cause.

**How it showed.** `status` said that a joining node's writes were failing, 90 s after they had stopped failing. Nothing was lost.

**Cause.** A feed repeats a failed write for as long as a batch is waiting, and on a slow disk a batch is twice as large. A disk that takes no writes counts as slow after 0.3 s, since its log waits too.
So a feed with just one batch waiting gave up, and kept the error. Only its next block or checkpoint made it try again, and a quiet feed has neither for minutes. That checkpoint then failed once, with the old error.
It took a failure of both the log and a feed, with a batch due and little traffic afterwards. A node that catches up in a quiet cluster has just that. The random runs refuse writes to one folder at a time, under steady traffic.

**Fix.** A failed write is repeated until it succeeds, whatever its size.

**Wrong guess.** My first simulation gave the node a long history to catch up on, and passed. Its feeds then had two batches waiting, and never gave up.

**Tests.** `TestStatusSaysThatAJoiningNodesWritesFailOnlyWhileTheyDo` and `TestAFailedWriteIsRepeatedThoughTheDiskTurnsSlowAndNoRecordFollows`. Without the fix, the alert still stood after 200 s in each of four seeds.
