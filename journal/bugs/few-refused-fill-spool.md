# A few refused reports filled the spool with acknowledged ones

**Found** by a tester, which was a model, while it tested the clients and forwarders on 001dc447.

**How it showed.** The cluster refused 2% of a station's frames. A spool with room for 10,000 reports was full when 220 were waiting, and 380 readings were lost.

**Cause.** A segment counted in full until its last report was settled.

**Fix.** While the spool is over half full, each tick rewrites one segment that is mostly settled. The new file is synced before it takes the old one's place. Nothing is rewritten from a read that gives fewer records than the segment is known to have.

**Cost.** New reports wait in memory during that sync. A segment still takes a whole block, however few of its reports wait.

**Test.** `TestAcknowledgedReportsKeepNoRoomFromAFewThatWait`.
