# A paused agent relayed old joins, and dated readings late

**Found by** a model that tested the agents on db888d70.

**How it showed.** After a pause of 20 s, 30 of 51 joins reached the server over 5 s late, and 120 of 200 readings were dated as late.

**Cause.** Both agents dated a datagram when they read it, so its wait in the socket did not count.

**Fix.** They ask Linux for the time of arrival. That is by the wall clock, so a jump of that clock is taken out, and no datagram is dated before the one ahead of it. Other systems still date by the read.

**Cost.** A control message with each datagram.

**Tests.** `TestADatagramIsDatedByItsArrivalHoweverLateItIsRead` and `TestAJumpOfTheWallClockIsNoWaitInTheSocket` in `internal/station`.
