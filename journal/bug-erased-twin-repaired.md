# An erased twin's held copies are repaired for the other

**Who found it.** A tester, which was a model, showed it on real processes of 3da840a6, while it tested the fixes of the registry and of erasure.

**How it showed.** A twin was erased while its damaged copies were held, and a node was killed. 18 of 40 erased payloads were served.

**The cause.** By reading: the new leader repairs them for the surviving twin, and only `deliverKept` checks for an erased twin.

**The fix.** None yet, for lack of time. 

**The test.** None yet.
