# After an accepted loss, a removed meter went on delivering (partly open)

**Found** by a model that tested the operator's tools on 8a898b7b, as real processes.

**How it showed.** A shard began again empty, and the list was imported with each meter's newest session. Of 200 meters that were then removed or erased, 39 still delivered under their earlier one.

**Cause.** A removal went by the listings of the meter's home, which had been lost. The sessions' rows were in other shards.

**Fix.** At level 4, a home whose feeds have forked says that it may lack listings. A call that removes, disables or erases one of its meters then has every shard search its rows, and ends what they find.
Mending the listings once, after the loss, would leave a time in which a removal misses them, and nothing says in which order the unlisted sessions came.

**Cost.** In a cluster that has accepted a loss or been restored, such a call needs every shard, though it ends the listed sessions first. It holds each up for 17 ms a million sessions for one meter, and 39 ms for 100, in one run on a busy machine.

**What remains.** `unlisted-session-never-replaced`: a session that was current at the loss, and is not put again, is never marked as replaced. Its readings are true, but its keys stay accepted and it counts as a silent meter.
The same search in every put of a new meter would find it, at the cost above for each join, for good. That was not built, and no fix is shown to be impossible.

**Test.** `registry.TestARemovalEndsTheSessionsThatALostHomeHadListed`. `TestARejoinReplacesTheSessionThatALostHomeHadListed` is an expected failure.
