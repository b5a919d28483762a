# `status` hid that a lone forwarder could not reach its target

**Found** by a tester, which was a model, on db888d70.

**How it showed.** With the database down for 30 s, `status` said only that the forwarder was active.

**Cause.** A forwarder looked for its target only if it had a standby.

**Fix.** Every forwarder looks when readings stall.

**Cost.** A stalled forwarder makes a login, or posts an empty batch, every 2 s.

**Test.** `TestALoneForwarderSaysThatItCannotReachItsTarget`.
