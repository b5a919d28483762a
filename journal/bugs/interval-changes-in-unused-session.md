# A change of interval before a rejoin's keys leaves readings missing

**The bug.** It was listed for a meter that joins twice, but one rejoin is enough. The meter joins, its interval is changed under its old session, and then the new keys come. The readings that waited are delivered, and still count as `missing`.
Three real nodes played every chain of up to three events, out of a change of interval or type, a disabling, a removal, and a rejoin with or without a new interval. The 60 that failed all had a change of interval, a later rejoin, and readings under the last session.

**The cause.** A session's [arrears](../arrears.md) do not pass on to its successor.

**The fix,** at level 5. A session has any number of notes, up to 64 of a kind. Once a put has marked the old sessions as replaced, it gives their notes to the current one.
Handing them over in the put itself would race with the old session's kept frames, since a current session clears a note to its end. A replaced one clears only what its own counters account for.
A session that may be given notes remembers when it began, which also mends the pending session with no interval. A second change of interval used to drop the first one's note, and no longer does.

`TestReadingsThatWaitedForARejoinsKeysAreNotMissing` has the stories, each also with one reading that never comes.
