# A young synced meter's restart is not noticed

**Who found it.** A tester, which was a model, showed it on real processes of 3da840a6, while it tested the fixes of the registry and of erasure.

**How it showed.** Ten meters near counter 8,000 restarted on the day of their last reading. None got `counter_reset`, and 79,950 readings counted as lost. 94be405 counts none.

**The cause.** On the same day, `showsReset` needs a step back of over 8,640. Once counter 0 is delivered, `CloseAfterRestart` never fires.

**The fix.** None yet, for lack of time. 

**The test.** `TestAYoungSyncedMetersRestartIsNoticed` is an expected failure.
