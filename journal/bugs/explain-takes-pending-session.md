# `explain` answered for a pending session that was never used

**Who found it.** A tester, which was a model, found it in a browser on real processes of 94be405, while it tested the dashboard against a fleet whose true figures were known.

**How it showed.** After `meters rekey --pending`, it said of a delivered and of a lost counter that the meter might not have sent them yet. It also did not say that it searches only three sessions, or that a meter had been erased.

**The cause.** It took the newest session.

**The fix.** An unused pending session now ranks below the one in use. The answer says when sessions were left out, and when the meter has been erased, for as long as its shard lists the erasure.

**The cost.** None.

**The test.** `commands.TestAHistoryIsTheSameHoweverItIsAskedFor`.
