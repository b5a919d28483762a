# The right list does not undo a stale one for a silent meter

**Who found it.** A tester, which was a model, found it on real processes of 2aa58fba, while it tested the registry.

**How it showed.** After an accepted loss and a stale import, the right import left 69 of 100 true sessions as `superseded`. After eight silent days, their frames gave no readings.

**The cause.** It is what [L8's fix](L8-export-displaces-session.md) left, and needs no loss. The stale list names a session that the home does not know, so it counts as a rejoin, and the right list then counts as the old one.
The first guess was that a lost home was to blame. But the right import restores the sessions that such a home had listed.

**Why it is open.** One history is a stale list and then the right one. Another is a rejoin and then an old list. With no readings, both make the same calls, and need opposite answers.
An attempt let a single reading decide, if it was of a later day than the other session's. In a staged test, one held frame that was dated by its arrival then let an old list displace a true session. So two readings are still needed.

**The tests.** `registry.TestOneReadingAndAListBringBackNoReplacedSession` has the expected failure `displaced-session-ends-in-silence`. `TestTheRightListRestoresTheSessionThatALostHomeHadListed` covers the lost home.

**Fixed at level 5.** The session that the right list names now stays accepted, or comes back from the [cold](../cold-sessions.md), while its rival has no later reading. It still takes two readings to make it current.
