# A forwarder that froze in a COPY stopped all storage

**Found** by a tester, which was a model, while it tested the forwarders on 94be405.

**How it showed.** The other forwarder of the name stored nothing, and timed out every 30 s.

**Cause.** The frozen session held the cursors' locks. It was not idle, so no timeout of the database ended it.

**Fix.** A forwarder waits 3 s at a time for the cursors. In between it ends any session of its own role that holds them, and has waited for its client in one statement of over 10 s. It went on after 12 s in the tester's script.

A COPY into a temporary table before the lock would have needed another privilege, and written each row twice. Forwarders with different roles cannot end each other's sessions.

**Test.** `TestAForwarderThatFreezesInACopyIsCutOff`.
