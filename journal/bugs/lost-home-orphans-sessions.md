# After an accepted loss, a removed meter went on delivering

**Found** by a model that tested the operator's tools on 8a898b7b, as real processes.

**How it showed.** A shard began again empty, and the list was imported with each meter's newest session. Of 200 meters that were then removed or erased, 39 still delivered under their earlier one.

**Cause.** A removal went by the listings of the meter's home, which had been lost. The sessions' rows were in other shards.

**Fix.** At level 4, a home whose feeds have forked gets its listings back [by a census](removal-search-misses-deadline.md). A first fix had every shard search its rows at each removal, which made verdicts late.

A session that was current at the loss, and was not put again, was also never marked as replaced. Its keys stayed accepted, and it counted as a silent meter.
A put of the meter's current session now replaces it, if both have readings and its own last one is of an earlier day. So the next nightly import or round of `sync` does it. That costs one more look-up for a meter with former sessions.

**What remains.** `unlisted-session-never-replaced`, for a session that has never had a reading. Say that the surviving shard has such a session A, and the import names B. Either the meter has joined again, or the list is out of date, and B came before A and lay in the lost shard. Both leave the same state and make the same call.
Readings under B do not settle it, since in the second history they are a station's backlog, and A has no time to compare with theirs. Replacing A is right in the first history. In the second it ends the meter's true keys if it is silent through their grace, and loses readings.

**Tests.** In `registry`: `TestARemovalEndsTheSessionsThatALostHomeHadListed`, `TestLaterReadingsReplaceTheSessionThatALostHomeHadListed` and `TestAStaleListDoesNotReplaceTheSessionThatALostHomeHadListed`. `TestARejoinReplacesTheSessionThatALostHomeHadListed` is an expected failure.

**Fixed at level 5.** A wrong guess now [destroys no keys](../cold-sessions.md), so a put or the census replaces every stray. The right list makes it current again after two readings, and not at once, but it delivers meanwhile.
