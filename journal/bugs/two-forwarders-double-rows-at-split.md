# Two forwarders stored a child's first readings twice

**Found** by a tester, which was a model, while it tested the forwarders on 94be405.

**How it showed.** Two PostgreSQL forwarders ran under one name through a split, while the owner's job moved new rows away. 25 to 183 rows came twice.

**Cause.** `SELECT ... FOR UPDATE` takes its snapshot before it waits for a lock. So it missed the children's cursors that the other forwarder had just added, and took them for 0.

**Fix.** One statement takes the lock, and a second reads the cursors. That costs a round trip in each transaction.

**Test.** `TestAForwarderSeesTheChildsCursorThatItWaitedFor`.
