# A restore believed a standby that was behind

**Found** by a tester, which was a model, while it tested the clients and forwarders on 001dc447.

**How it showed.** `restore --postgres` was given the forwarder's URL, whose first host was a lagging standby. It missed 100 readings, and the table later got them twice.

**Cause.** Only the forwarder passed over read-only hosts.

**Fix.** The restore chooses among hosts as the forwarder does. It refuses a lone standby too, unless the URL asks for one.

**Test.** `TestARestoreReadsTheHostThatTheForwarderWritesTo`.
