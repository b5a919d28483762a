# After an accepted loss, a removed meter went on delivering (partly open)

**Found** by a model that tested the operator's tools on 8a898b7b, as real processes.

**How it showed.** A shard began again empty, and the list was imported with each meter's newest session. Of 200 meters that were then removed or erased, 39 still delivered under their earlier one.

**Cause.** A removal went by the listings of the meter's home, which had been lost. The sessions' rows were in other shards.

**Fix.** At level 4, a home whose feeds have forked gets its listings back [by a census](bug-removal-search-misses-deadline.md). A first fix had every shard search its rows at each removal, which made verdicts late.

**What remains.** `unlisted-session-never-replaced`: a session that was current at the loss, and is not put again, is never marked as replaced. Its readings are true, but its keys stay accepted and it counts as a silent meter.
Say that the surviving shard has session A, and the import names B. Either the meter has joined again, or the list is out of date, and B came before A and lay in the lost shard. Both leave the same state and make the same call.
Replacing A is right in the first history. In the second it ends the meter's true keys if it is silent through their grace, and loses readings. So a put cannot decide. Later readings under B could, and that was not built.

**Test.** `registry.TestARemovalEndsTheSessionsThatALostHomeHadListed`. `TestARejoinReplacesTheSessionThatALostHomeHadListed` is an expected failure.
