# A corrected header misses the frames from before a join

**Found by** a model, as tester of counters and kept frames.

**How it showed.** Meters were registered with a wrong port, and joined again before `meters set --fport 2`. The kept frames from after the join came, and none of the 90 from before it.

**Cause.** Only the current and the pending session were changed.

**Fix.** From level 6, `meters set` gives its header and length to each live replaced session too. An import of the current session does so for those that shared the old ones. The shard takes no format from a session that has had a reading, since its meter then got new firmware, and stations may hold more of the old frames.
`meters set` now also changes the current session last. A call that failed half way could otherwise leave a pending session behind for good.

**Cost.** `meters set` takes one more round of commands if any meter has another session. If a meter really changes its header at a join, and no frame of the old session had come, that session's backlog is kept in place of being delivered. Setting the old header for a moment delivers it.

**A header that changed within the session.** If that session had had readings, it was at first left as it was (`set-spares-proved-header`). It now gets the new format beside its own, even with the same length, so its frames can take up to three more paid trials. Of too many, the oldest beside its usual one gives way.

**Tests.** `TestACorrectedHeaderReachesTheFramesFromBeforeAJoin`, `TestAHeaderThatChangedWithinAReplacedSessionIsCorrected` and `TestAReplacedSessionKeepsAHeaderThatItsReadingsNeeded` in `internal/core/registry`.
