# One odd frame ended the agent's store and forward

**Found by** a model that tested what network servers really do on 94be405.

**How it showed.** After one frame that the server could not parse, none of the 20 frames of a later outage reached it.

**Cause.** The agent shares its pusher with the forwarder: see [that bug](refused-frame-blocks-forwarder.md).

**Fix.** The same one. The agent logs a frame that it gives up, counts it in `never_passed`, and settles it in the spool.

**Tests.** `TestAFrameThatTheServerCannotParseHoldsUpNoOther` in `internal/station/semtech`.
