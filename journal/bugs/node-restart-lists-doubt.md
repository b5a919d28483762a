# A node's restart listed readings that a live forwarder still held

**Found** by a tester, which was a model, while it tested the forwarders on 94be405.

**How it showed.** Thousands were listed during a backlog, and a replay doubled them. If the operator settled them and then stopped the forwarder, they were never published (`settle-drops-held-readings`).

**Cause.** That of [window-grows](window-grows.md). `Release` cannot go back over a settled span.

**Fix.** The same, so it holds from level 4 on.

**Test.** `TestBrokenStreamsDoNotWidenTheWindow`, which also requires that nothing is listed.
