# A failover while no readings flowed left rows missing

**Found** by a tester, which was a model, while it tested the forwarders on 94be405. Its script was lost, so the bug was shown again from its name.

**How it showed.** PostgreSQL failed over to a standby that lacked the last commits. The forwarder did nothing until the next reading came, and by then the cluster could have deleted the missing ones.

**Cause.** Only a commit used the connection.

**Fix.** After 5 s with no batch, the forwarder reads the cursors and compares them with what it has stored. That costs one small query.

**Test.** `TestLostCommitsAreStoredAgainWhileNoReadingsFlow`.
