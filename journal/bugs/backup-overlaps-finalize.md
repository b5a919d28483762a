# A backup could hold a topology that was out of date

**Found** by a model that tested the operator's tools on 94be405, which left it as a lead.

**How it showed.** A backup that overlapped `cluster finalize` restored to a cluster that named the old level, with shards of the new one, so no node could go back.
By the code, a backup could also take its topology from a node that was cut off, and so lack a revocation.

**Cause.** The topology was read once, at the start, from whichever node answered.

**Fix.** The command asks the metadata group first, and warns if that does not answer. It goes on then, since a cluster in trouble needs its backup most. At the end it asks every node for its level, and begins again if that has risen.

**Test.** `TestABackupThatAFinalizeOvertakesIsNotKept`. The first half has no test of its own.
