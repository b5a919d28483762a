# An agent's log called a sound disk stalled

**Found** by a model, during the mends of the agents. The commit, 5693dd8c, does not say how.

**How it showed.** After a pause of the agent, or when reports came from a shared agent's overflow, the log said that the disk was stalled.

**Cause.** The outbox took a report's whole age for its wait for the disk, though such a report is already old when it gets there.

**Fix.** The wait counts from when the report is first in line for the disk.

**Test.** `station.TestAReportThatComesLateDoesNotBlameTheDisk`.
