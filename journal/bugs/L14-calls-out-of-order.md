# Calls on one meter crossed

**Who found it.** It was known from the journal (L14), at 94be405, and a review by a model traced it.

**How it showed.** Two sessions that were put at once could both stay current. A call with no ticket could be applied by a paused node after a later call.

**The cause.** One put could mark the other's session as replaced before that was stored. A call with no ticket is dated when a node reads it.

**The fix.** A put reads the meter's list again once it has stored its sessions, and marks those that have been overtaken. That costs one more command for each home shard. Enrolling again would have done too, but could list a meter that had just been removed.

**What remains.** A call with no ticket that was held up looks like a fresh one, and can still undo a later call. Waiting after a pause, for the caller's cancellation to arrive, was considered and not built: a node notices only pauses of over a second, and the simulation showed the bug with one of 0.3 s.
The node that receives such a call does take a ticket for it, but only when it reads it. A removal that was sent before a put and held up in the network gives every node the same bytes, at the same times, as one that was sent after the put. The first must fail and the second must succeed.
Only refusing all such calls would close it, and that breaks programs that follow the API. The Go client and every command take tickets.

**The test.** `registry.TestOfTwoSessionsThatArePutAtOnceOneIsReplaced`. `simulation.TestACallWithNoTicketThatWasHeldUpUndoesNothing` is an expected failure.

**Fixed at level 5.** `PutMeters`, `RemoveMeters` and `EraseMeters` refuse a call with no ticket, as `INVALID_ARGUMENT`, which no client repeats. Until the upgrade is final they take one as before, so a program can be changed while the nodes are.
A node goes by its own topology. One that has missed the end of the upgrade may take such a call for a moment longer. The simulation's test is now an ordinary one.

**Consumers' calls had the same hole,** as a model found that tested this fix. On real nodes, a late `Unregister` with no ticket removed a name that had been registered again, so nothing held its readings. It is now refused too.
`Confirm` and `Settle` still need none. Every outside consumer makes those calls, and would stop at the upgrade, while a late one does harm only if its name is removed and registered again meanwhile. That is listed as `late-confirmation-without-ticket`.

**That is fixed at level 5 too.** A shard remembers the names that it has removed, and marks a consumer that is registered under one. Only such a consumer needs a ticket to confirm or settle, since only it can be harmed.
To demand one of every name would have stopped every outside consumer at the upgrade. To date a call by its connection would have needed no ticket at all, but a node would have had to hang up on such callers at each change of leader.
`TestALateCallWithNoTicketLeavesANewRegistrationAlone` is now an ordinary test.
