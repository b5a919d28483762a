# A half-detached partition stopped all storage

**Found** by a tester, which was a model, while it tested the forwarders on 94be405. Its script was lost, so the bug was shown again from its name.

**How it showed.** A `DETACH PARTITION CONCURRENTLY` was interrupted. One reading for that partition then failed every transaction, and the log gave no advice.

**Cause.** Such a partition takes no rows, but the catalog still lists it, so the forwarder saw no gap to fill.

**Fix.** PostgreSQL can only finish such a detachment, so the forwarder runs `FINALIZE` and makes a new partition. If it may not, the log gives the statement. While the owner's statement is still running, the forwarder waits and says why.

**Test.** `TestAnInterruptedDetachHoldsUpNoReadings`.
