# A pending session followed a header that was not its own

**Who found it.** A tester, which was a model, found it in the simulation of overlapping faults, with seed 73041385 on bb23cacf.

**How it showed.** A pending session had its own header. A later session became current and was corrected, and the pending one's frames then got `bad_tag`.

**The cause.** [An earlier fix](rekey-takes-old-settings.md) passed every change of the current session on to the pending one.

**The fix.** It follows only the settings that it shared, and keeps its header and length once it has a reading.

**The cost.** If a meter changes its header while it uses a pending session, its frames are kept until that session is put with the new one.

**The test.** `registry.TestAPendingSessionKeepsAHeaderThatIsItsOwnOrHasBeenHeard`. With only this change, bb23cacf passes that seed.
