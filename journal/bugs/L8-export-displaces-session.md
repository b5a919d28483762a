# A session that was in use ended

**Who found it.** Both were documented limits (L8 and L9). A tester, which was a model, showed it on real processes of 94be405, while it tested the known bugs.

**How it showed.** A stale export made a dead session current. The live one ended a day later, and no import brought it back. A frame that a station held for over a day across a rejoin was lost in the same way.

**The cause.** A home shard takes any unknown session for the newest, and a replaced one ended after 24 hours whatever it did.

**The fix.** At level 4 a replaced session lasts seven days, and as long again whenever it has had a new reading in that time. So a displacement loses nothing. A put of such a session makes it current again, if it has had two new readings and was heard on a later day than the current one.
One reading is no evidence, since the last uplink may race the join. A wrong choice is undone in the same way.

**The cost.** A rejoin's old rows stay for ten days, where they stayed for four. Whoever has a replaced session's keys can keep it alive, so a meter whose keys have leaked must be removed before it gets new ones. A displaced meter that is silent for a whole week still needs removing and importing.

**The test.** `shard.TestAReplacedSessionLastsWhileItIsHeard`, `shard.TestASessionThatWasReplacedBeforeTheUpgradeGetsTheLongerGrace` and `registry.TestADisplacedSessionThatIsInUseBecomesCurrentAgain`. `TestASupersededSessionEndsAfterItsGrace` now sends an older counter within the grace, and the simulation's grace is a week.

**Open, as `L9-backlog-outlives-its-session`.** Promise 3 sets no limit in time, but a frame that comes after the seven days is lost. `shard.TestAnUnusedCounterStaysOpenForGoodAcrossARejoin` is the expected failure.

No rule that ever ends a replaced session can mend that. While a station is cut off, the cluster sees the same whether or not it holds a frame of that session, and only the keys can verify and decrypt one. Nor can the rule spare just the sessions with gaps, since the frame may be above the highest counter.
Never ending them was tried, and the test then passes. But with 20,000 meters that joined monthly, a shard's image grew from 232 bytes a meter to 2,480 in a year, against 652, and a put took 3.5 times as long.
At that rate 27M meters on 12 shards reach the limit of sessions at their seventh join, after which no meter can join. Every key that a meter ever had would also stay accepted. So the attempt was dropped.
