# A disk that hung at the start cost reports

**Found by** a model that tested the clients and the station agent on 94be405.

**How it showed.** The disk hung for 25 s as the agent started. The cluster got nothing meanwhile, and 1,976 of 3,000 frames were lost.

**Cause.** The agent connected only after it had opened the spool.

**Fix.** The outbox starts at once, and opens the spool as the first of its disk work. A hang there is then like any other.

**Tests.** `TestReportsFlowWhileTheSpoolIsBeingOpened` in `internal/station`.
