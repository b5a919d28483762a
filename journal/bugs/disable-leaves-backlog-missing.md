# A new session's backlog stayed missing after a disabling

**Found** by a model that tested the registry on e74a7c1b, as real processes. Of 200 random histories around a rejoin, 20 had delivered readings that counted as missing.

**Cause.** A session that ended forgot how many unheard readings its lower counters might yet fill. And an ended pending session that had never been heard hid its predecessor's silence.

**Fix.** That count now lasts as long as the row, and a split gives the child those readings. Only a session that was heard ends a silence. Neither has a cost.

**What remains.** `U7-heard-pending-then-disabled`, which is 2 of the 200. If the pending session was heard, the disabling counts its readings as the old session's silence.
Handing over the whole silence would count them again in the new session. A fix must divide it between two ended sessions, and also in a call that is repeated.
That was tried: on the return, the old session gave back as many readings as the pending one had accounted for, which needs every ended session to keep its last time. The expected failure then passed, but the same 2 of the 200 histories stayed wrong.
In those, the pending session's lower counters come after the return, and only the old session's shard counts them as unheard. A return with a third session also stayed 8 too high. So the attempt, which changed every replaced session's accounts, was dropped.
In both, counter 10 is heard first, and nothing moves the time of counters 0 to 9 to the new session, as the put of a live pending one does. A put carries one silence, so a session that returns can take up its own or inherit that early part, but not both.
Giving back all of the old session's silence passed 1,000 histories. By the code, though, it takes that session's backlog back twice, which would hide readings that are truly missing, so it was dropped too. A fix is not shown to be impossible.

**Test.** `TestReadingsThatWaitedForARejoinsKeysAreNotMissing`, in which the last case is an expected failure.

**Ended at level 5.** The pending session clears the readings that its own have disproved. See [the decision](../arrears.md).
