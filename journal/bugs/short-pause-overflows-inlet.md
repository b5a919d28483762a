# A shared agent that caught up after a pause dropped frames

**Found by** a model that tested the agents on db888d70.

**How it showed.** On one core, three pauses of 9 s cost 196 to 865 frames that the agent had acknowledged, with an empty spool.

**Cause.** The large queue was emptied into a gateway's queue of 1,024 before its outbox had a turn, and that dropped the rest. The 8,192 reports that may wait for the disk were the next such limit.

**Fix.** Both wait for room, so the burst stays in the large queue and the sockets. They wait for 1 s and 0.5 s at most, counted in naps so that another pause does not use that up. After a wait in vain they wait no more until there has been room again.

**Cost.** An outbox that is truly stuck holds up the relaying once, for a second.

**Tests.** `TestABurstThatOutrunsTheOutboxAndItsDiskLosesNothing` and `TestAStuckOutboxIsWaitedForOnce` in `internal/station`.
