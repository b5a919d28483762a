# A young synced meter's restart is not noticed

**Who found it.** A tester, which was a model, showed it on real processes of 3da840a6, while it tested the fixes of the registry and of erasure.

**How it showed.** Ten meters near counter 8,000 restarted on the day of their last reading. None got `counter_reset`, and 79,950 readings counted as lost. 94be405 counts none.

**The cause.** On the same day, `showsReset` needs a step back of over 8,640. Once counter 0 is delivered, `CloseAfterRestart` never fires.

**The fix.** A session that is added with all its counters open gets a horizon, 704 below its counter, and the time of its first reading near that counter. A frame shows a restart if it was heard no earlier, and its counter is under 16 or in the first sixteenth of those below the horizon.
Counters below the horizon never count as lost, whether or not a restart is noticed. 
At first a restart closed those counters in every such session. The simulation's seeds 9 and 30 then lost true backlogs, as seed 73001299 had with the earlier rule and a wrong clock. So it closes them only in the session with which `sync` first loads a meter, where 94be405 had closed them all.

**The cost.** A session's ledger has 34 bytes, for 26, and `sync` takes it at the put. Gaps in a backlog from below the horizon are not counted as lost.

**What remains.** `restart-taken-for-backlog`: a restart within 704 counters, before any reading, or in a later session is delivered as a backlog. The payloads are true, and no counter comes twice.
A true backlog from a station that gives it too late a time makes the very same reports. That must be delivered, since no promise depends on the time of day. So the time is believed only where the backlog would have to reach from a session's first days to over a week later.

**The test.** `TestAYoungSyncedMetersRestartIsNoticed` and the three after it. `TestARestartWithinABacklogsReachIsNoticed` is an expected failure.

**Ended at level 5.** No time of day closes a counter, and none from before the meter was registered counts as lost. See [the decision](../proved-verdicts.md).
