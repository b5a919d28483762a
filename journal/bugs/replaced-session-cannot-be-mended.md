# A replaced session could not be given its right port or AppSKey

**Who found it.** A tester, which was a model, showed it on real processes of 94be405, while it tested the meters' state machine.

**How it showed.** A meter with a wrong port or AppSKey joined again. The right values were refused for the old session, so its kept frames and garbled readings were lost.

**The cause.** The registry left out every replaced session that had a row, since a put makes a session current.

**The fix.** It puts one that is live if something differs, and then marks it as replaced again. That begins its grace afresh, so a list with nothing new leaves it alone. `sync` cannot change its AppSKey. A put now drops such sessions' old expiries in one pass, where it made one for each.

**The test.** `registry.TestAReplacedSessionCanBeMendedAndStaysReplaced`.

**The script.** Its copy gives `--wrong-key`. Another model [judged that as strict](../runs/check-of-finds.md#the-adaptations).
