# The check for erasure stopped a slow store behind a thin link

**Found** by a model, as the tester of [that fix](stores-take-erased-readings.md). Release 0.6 does not have the bug.

**How it showed.** The PostgreSQL forwarder had a backlog of 100,000 readings, its link to the cluster carried 1 Mbit/s, and each transaction took 5.2 s. It stored nothing in 96 s, where 0.6 stored 35,177 readings.

**Cause.** The readings of a transaction are read again before its commit, within 3 s. That answer queued behind the backlog that was being read ahead on the same connection. The failure ended the session, which dropped the backlog and fetched it again.

**Fix.** The check has connections of its own (`Client.Apart`), and after one that is not answered in time, transactions take 256 readings for a minute. Halving them instead was tried: each step cost a session, and the table had 1,158 readings after 72 s, against 2,316.

**Cost.** On such a link the check still cost much. After 96 s:

| the database takes | 0.6 | before this fix | after it |
|---|---|---|---|
| 5.2 s for each transaction | 35,000 | 0 | 3,474 |
| 1 ms for each row | 58,000 | 30,998 | 27,276 |

These are single runs on a busy machine. Transactions that take over 3 s never grew again, so the first stayed at 256 readings. One failover of a shard could have done the same to a slow store on a fast link.

**Second fix.** The check asks for only the erased readings of a span (`only_erased`), so its answer is nearly empty. The smaller transactions end after their minute, however long they take. The first store then had 30,482 readings after 89 s, in one run on a busy machine, which is 0.6's rate within a tenth. A node of 0.6 still sends every reading.

**Test.** `forward.TestATransactionShrinksUntilItsReadingsCanBeChecked`, `TestOneUnansweredCheckDoesNotSlowASlowStoreForGood`, `feedserver.TestACheckForErasureIsSentOnlyTheErasedReadings`, and `TestFinds/thin-link-stops-slow-store`, which alone covers the separate connections, and now asks for 30,000 readings in 120 s.
