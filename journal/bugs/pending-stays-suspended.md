# A pending session stayed suspended

**Who found it.** A tester, which was a model, showed it on real processes of bb23cacf, while it tested the fixes of the registry.

**How it showed.** A pending session's AppSKey changed, and its NwkSKey followed. Its 100 kept frames were never delivered.

**The cause.** [An earlier fix](disabled-with-pending-takes-mixed-keys.md) let a pending session be suspended. A put explained only the doubts of the sessions that it replaced, and it replaces no pending one.

**The fix.** The put also gives its AppSKey's fingerprint to a suspended pending session, with one more command.

**The test.** `registry.TestAPendingOrDisplacedSessionWaitsForItsSecondKey`.
