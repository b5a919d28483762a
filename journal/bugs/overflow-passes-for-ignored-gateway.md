# A server's overflowing buffer passed for an ignored gateway

**Found by** a model that [checked the window](../runs/check-of-window-and-passes.md). A new test showed what was left of it once meters had lines.

**How it showed.** A server with a buffer of 32 KB got a backlog of 600 readings. Between 5 and 9 came after their meters' next, and were left in doubt. The test had passed beside its package's other tests, and failed in each of seven runs without them.

**Cause.** A gateway counted as ignored once two tries in a row were lost while others were answered, and its readings then left their lines. Resends made that likely, since 64 went at once, each with a probe.

**Fix.** At most 21 go at once. Within 4 s of any known loss, it takes eight tries to call a gateway ignored. Its readings are still set aside after two, so they hold up no shard.

**Cost.** On a path that loses datagrams, a gateway that is truly ignored holds up its meters' later readings for about 12 s, once.

**Test.** `TestABacklogThatOverflowsTheServersBufferArrivesWhole`.
