# A meter that was once erased loses the backlog of a later session, if its gateway reboots while it holds that

**Found** by a model, as a tester of release 0.6.

**What it takes.** One ordinary fault, at any time after the erasure. A gateway reboots while it holds the first frames of a meter's new session.

**How it showed.** The clean frames are acknowledged, and get neither a reading nor a verdict that is served. The meter had delivered since its erasure, and the other meters lose nothing.

**Cause.** `noteStart` marked every new session of an erased EUI for good, and a guess was spared only by a lower counter of that same session.

**Fix.** A put says whether an earlier session of the meter has had a reading since the erasure. The new session's mark then spares guesses, and still covers what is surely older. Its `Next` no longer takes the imported counter, which was the tester's lead. Giving such a session no mark at all would have narrowed a promise. [The design](../dated-erasures.md) has the costs.

**Tests.** `registry.TestTheModelOfErasureHoldsInTheStoriesThatBrokeIt`, which has its story, and `shard.TestAnImportedCounterTakesNoGuessThatFollowsAReading`. The tester's script is `TestFinds/old-erasure-takes-later-backlog` in `experiments/finds`.
