# One refused device stopped all of `sync`

**Who found it.** A tester, which was a model, found it while it tested `sync` and meter lists, against mocks of the network servers, on 94be405.

**How it showed.** A device's rule named a 33rd reading length. `sync` repeated that call without end, and stored no other join.

**The cause.** It retried `FAILED_PRECONDITION` and `RESOURCE_EXHAUSTED`, while it held the lock that joins need.

**The fix.** A call that is refused for its content is halved until the devices at fault are found. They are `bad`, the rest are stored, and the next round tries them again.

**The test.** `metersync.TestADeviceThatTheClusterRefusesStopsNoOther`.
