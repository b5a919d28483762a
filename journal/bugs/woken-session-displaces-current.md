# A session that had woken displaced the current one

**Who found it.** A tester, which was a model, showed it on real processes of bb23cacf, while it tested the fixes of the registry.

**How it showed.** A disabled device returned with a new session. An old export then made its former session current, and `sync` failed. No reading was lost.

**The cause.** [Waking a session](rekeyed-while-disabled.md) left its listing struck, so its home took it for a new one.

**The fix.** The put then lists it as replaced, with one more command.

**The test.** `registry.TestASessionThatHasWokenCountsAsReplaced`.
