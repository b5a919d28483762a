# A sound survivor that restarted during its fetch was never asked again

**Found** by a model that tested storage and accepted losses on fc859f64, as real processes.

**How it showed.** After `accept-loss`, a sound survivor was fetching a damaged one's log, and restarted. It never fetched again, even after a second command. The damaged one went on 30 s later, and readings were lost in 4 runs of 6.

**Cause.** A restart forgets a Force. The damaged survivor was still in its own, so it ignored the second command and passed nothing on.

**Fix.** A survivor that waits to be fetched from passes the Force on again when a peer restarts, and begins its 30 s again. A repeated command does not renew them, or it could put off for ever a log that cannot be fetched.
[A longer absence](damaged-survivor-waits-only-10s.md) was fixed afterwards.

**Test.** `TestASoundSurvivorThatRestartsDuringItsFetchStillGoesOn`.
