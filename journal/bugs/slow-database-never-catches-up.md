# A backlog grew without end on a slow link to PostgreSQL

**Found** by a tester, which was a model, while it tested the forwarders on 94be405.

**How it showed.** The link carried 450 rows a second and the fleet sent 100, but nearly every transaction timed out.

**Cause.** A transaction took 16,384 rows whatever the speed, and had 30 s.

**Fix.** The limit begins at 2,048, doubles after a full transaction of under 3 s, and shrinks to about 3 s' worth after one of over 8 s.

**Test.** `TestTransactionsFitTheStoresSpeed`.
