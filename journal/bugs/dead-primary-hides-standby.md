# A silent first host kept the forwarder from the second

**Found** by a tester, which was a model, while it tested the forwarders on 94be405. Its script was lost, so the bug was shown again from its name.

**How it showed.** The URL named two hosts, and the first stopped answering. The forwarder never reached the second.

**Cause.** Without `connect_timeout`, the driver gave the first host the whole 30 s of each attempt. It would also have stayed with a first host that had come back as a standby.

**Fix.** The hosts share that time, and of several hosts only one that takes writes is used. The operator may still set `connect_timeout` and `target_session_attrs`. A single host now has 15 s to accept a connection. A restore that reads the table connects as before.

**Test.** `TestAForwarderPassesOverSilentAndReadOnlyHosts`.
