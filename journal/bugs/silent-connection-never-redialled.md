# `sync chirpstack` stayed on a dead connection

**Who found it.** A tester, which was a model, found it while it tested `sync` and meter lists, against mocks of the network servers, on 94be405.

**How it showed.** A load balancer stopped passing on the idle connection. `sync` timed out, and tried the same connection again.

**The cause.** The connection had no keep-alive.

**The fix.** It pings after 15 s of silence under a call, and dials again if that goes unanswered for 15 s more.

**The test.** `metersync.TestASilentConnectionIsDialledAgain`, an integration test.
