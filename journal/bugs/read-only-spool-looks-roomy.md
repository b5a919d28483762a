# A spool whose disk has turned read-only is said to hold days

**Found** by a tester, which was a model, on ec14d8fc. Release 0.6 has it too.

**How it shows.** The spool's disk turns read-only under a running agent, as worn flash does. 75 s later `status` is healthy and says that the spool holds 66.6 hours, and `/readyz` passes. Only the gateway's own log tells of it, and the next outage would lose its reports.
An agent that starts on such a disk is listed with 0.0 hours and a warning.

**Promise.** docs/station.md, "Its size": `status` says how many hours the stations can hold, and warns of those under eight.

**Cause.** `capacity.update` goes by the free space alone, and `noSpool` is set only when the spool cannot be opened. Failed writes count for neither.

**Fix.** A spool whose last write has failed holds no hours, and fails `/readyz`, until one succeeds.

**Test.** `TestASpoolThatCannotBeWrittenHoldsNoHours`, and the script of this name.
