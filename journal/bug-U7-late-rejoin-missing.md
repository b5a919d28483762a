# Readings that waited for a rejoin's keys stayed missing

**Who found it.** It was a known limit of the accounts (U7). A tester, which was a model, showed it on real processes of 94be405, while it tested the known bugs.

**How it showed.** The keys came four readings after a rejoin. All 1,000 readings were delivered, and 400 were still `missing`.

**The cause.** The old session counted its silence for good when it was replaced. The new session is usually in another shard, which has nothing to take back.

**The fix.** From level 4 the new session inherits the time and the station at which the meter was last heard, and the old one counts nothing. The registry already describes the old session before it stores the new one, so this adds no call, and a repeat is harmless. Passing on the count after the old session was marked would have lost it in a call that failed between the two.

What the first reading counts as unheard is taken back by lower counters, since stations send their newest first. If the new session was heard while it was pending, the old one counts only up to that session's first reading. The first version took its counter 0 instead, and a later tester showed that this forgot the readings that it never heard. A join is a sign of life, so the inherited readings do not make the meter silent.

A later tester pointed out that counters which the put had passed were all lost on the first reading's day. Those that came after midnight could then be taken off another type. They now count for the days on which they were due.

**The cost.** About 20 more bytes in the log for each rejoin of a meter with an interval.

**What remains.** `U7-backlog-of-replaced-session` is open. Readings of the old session that arrive after it was replaced stay missing, since now it is their shard that has nothing to take back. Whichever shard holds the count, the other may get the readings. A negative account in one shard would cancel it, but every partial sum, such as a node's metrics, would wrap. Shards send each other no messages. A rejoin that also changes the interval is counted as before.

**The test.** `commands.TestReadingsThatWaitedForARejoinsKeysAreNotMissing`, which also has the expected failure.
