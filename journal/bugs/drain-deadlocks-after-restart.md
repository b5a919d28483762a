# A drain never ended after the other nodes had restarted

**Found** by a model that tested the core on 8a898b7b, under a recorded load.

**How it showed.** All four nodes lost power while one was being drained. Afterwards that node led all its groups for good, and the other three never got ready.

**Cause.** A starting node would rather not lead until it has all its votes. A leader leaves its own removal to a successor, and took none that would rather not lead. So each waited for the other.

**Fix.** A leader that must leave, and whose replacement is ready, hands over to such a voter too, unless that one's disk is full. It first leads long enough to give its verdicts.

**A wrong guess.** That alone passed the tester's script. In simulation the successor often handed back before the newcomer had answered it. So a leader now waits for 1 s before it hands over to a voter that is leaving, unless its disk has stalled.

**Cost.** A node with a slow disk may lead for as long as that change takes.

**Test.** `TestALeaderLeavesThoughTheOthersWouldRatherNotLead`.
