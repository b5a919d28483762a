# Readings that waited for a rejoin's keys stayed missing

**Who found it.** It was a known limit of the accounts (U7). A tester, which was a model, showed it on real processes of 94be405, while it tested the known bugs.

**How it showed.** The keys came four readings after a rejoin. All 1,000 readings were delivered, and 400 were still `missing`.

**The cause.** The old session counted its silence for good when it was replaced. The new session is usually in another shard, which has nothing to take back.

**The fix.** From level 4 the new session inherits the time and the station at which the meter was last heard, and the old one counts nothing. The registry already describes the old session before it stores the new one, so this adds no call, and a repeat is harmless. Passing on the count after the old session was marked would have lost it in a call that failed between the two.

What the first reading counts as unheard is taken back by lower counters, since stations send their newest first. If the new session was heard while it was pending, the old one counts only up to that session's first reading. The first version took its counter 0 instead, and a later tester showed that this forgot the readings that it never heard. A join is a sign of life, so the inherited readings do not make the meter silent.

The first form [forgot a pending session's missing readings](pending-rejoin-forgets-missing.md), and [misdated the counters that a put had passed](rejoin-over-midnight-moves-losses.md).

**The cost.** About 20 more bytes in the log for each rejoin of a meter with an interval.

**The old session's backlog.** Its readings stayed missing if they came after the rejoin, since its shard had nothing to take back. A replaced session now keeps the number that it owed, and counts those that come as `belated`, in two tables of their own. A sum over all shards takes them off. A negative count in the usual accounts would have wrapped in every partial sum.

**What remains.** `U7-rejoin-changes-interval` is open. A rejoin that also changes the interval inherits nothing, since a past day's figures would change with it. Readings that waited for its keys then stay missing. Nothing says when the meter took the new interval.
Inheriting all the same was tried. A daily meter that had missed 9 readings rejoined at 15 minutes, and 999 were then missing. A right count needs the new session to store the old one's interval and type beside its own, which was not built.
Mending a replaced session's interval likewise drops its count, and mending its type takes the backlog off the new type. Those two were reasoned, and not run.
The count can also be one too low for a meter that has both late keys and a backlog, if it sent at once after its join.

**The test.** `commands.TestReadingsThatWaitedForARejoinsKeysAreNotMissing`, which also has the expected failure.

**Ended at level 5.** A rejoin that changes the interval, and a mended interval or type, leave no delivered reading missing. See [the decision](../arrears.md).
