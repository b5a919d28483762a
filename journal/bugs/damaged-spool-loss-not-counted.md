# Reports that damage took from a spool were in no total

**Found by** a model that tested the agents on db888d70.

**How it showed.** 16 zeroed pages cost 960 of 3,000 reports. One warning gave the bytes, and no metric, alert or problem showed the loss.

**Cause.** The spool returned the damage only as an error for the log. It took zeros at a chunk's end for padding, however many, and said nothing of a vanished file's reports.

**Fix.** It estimates the reports from the bytes, once for each chunk in a run, and the agent counts them as `turned_away`. In that case it now counts 964.

**Cost.** Nothing shows which damaged reports an earlier run had acknowledged, so a file that a power cut has torn can count a loss where there was none.

**Tests.** `TestReportsThatTheDiskDestroysAreCountedOnce` in `internal/station/spool`, and `TestTheClusterIsToldOfReportsThatDamageHasCost` in `internal/station`.
