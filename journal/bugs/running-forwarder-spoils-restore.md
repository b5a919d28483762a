# A running forwarder made new tables in a database that was being restored

**Found** by a tester, which was a model, while it tested the forwarders on 94be405.

**How it showed.** It gave them cursors of 0, `pg_restore` failed on those, and the forwarder then exited at each start.

**Cause.** It kept its name's position from the start of the process.

**Fix.** It asks the cluster again before each connection, and so refuses to make tables under a name that has been used.

**Test.** `TestARunningForwarderMakesNoTablesInAnEmptiedDatabase`.
