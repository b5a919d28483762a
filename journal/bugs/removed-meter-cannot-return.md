# A removed meter could not return with a pending session

**Who found it.** A model that tested the core as real processes. The property test below found the second case.

**How it showed.** A meter was imported again over three days after its removal, with its old session and a pending one. Every import left it "alone for a later session", and its frames expired.

**The cause.** A tombstone refuses a session of a meter that has another, so that a stale export displaces nothing. The call's own pending session counted as that other.

**The second case.** A disabled device that returned without its pending session had that listed as replaced. No later import brought it back, and it ended with its grace.

**The fix.** A tombstone now refuses a session only if it would displace one in its own place, current or pending, or if it is the pending session of a row whose confirmed one is in doubt.
A replaced session becomes pending again if a call has it so beside the meter's current one, and no other is pending. Both rules are the registry's, so no shard's rule or format changes.

**The cost.** An old session that is put as pending, alone or beside the current one, can have its keys accepted again. Its used counters stay closed.

**What remains.** `pending-left-out-on-return`. A meter with session A and pending P is removed, and returns with A alone. P's row is freed, and then a list names P as current.
Either the meter has taken P up, or P came before A and the list is stale. Both leave a live A and a tombstone of P, which holds neither a time nor a mark of having been pending. So the put refuses, and names the meter.
After a disabling it is the same. Only another format of tombstones could tell the two apart.

**The tests.** They are in `internal/core/registry/outdated_test.go`. The seeded `TestAMetersPresentSessionsDeliverAfterAnyHistory` failed in 147 of 1,500 histories before the first rule, and in 39 before the second.
With both, and with a disabled device's pending session given in a whole row, it passed 5,000. `TestAMeterMayUseAPendingSessionThatItsReturnLeftOut` is the expected failure.

**Fixed at level 5.** A removal [notes on disk](../cold-sessions.md) beside which session one was pending, and it may take over from that one alone.
