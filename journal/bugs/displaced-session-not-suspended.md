# A displaced session was not suspended

**Who found it.** A tester, which was a model, showed it on real processes of bb23cacf, while it tested the fixes of the registry.

**How it showed.** A stale export had displaced a session that was in use, and its AppSKey then changed. `sync` said that its frames wait, but all 100 were delivered as garbage.

**The cause.** Only a current session could be suspended.

**The fix.** At level 4 any live one can. If its successor has already failed to explain a doubt, a new doubt does not take that one's place. It costs nothing.

**The test.** `registry.TestAPendingOrDisplacedSessionWaitsForItsSecondKey`.
