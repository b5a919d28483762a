# A change of interval before a rejoin's keys leaves readings missing

**The bug.** It was listed for a meter that joins twice, but one rejoin is enough. The meter joins, its interval is changed under its old session, and then the new keys come. The readings that waited are delivered, and still count as `missing`.
Three real nodes played every chain of up to three events, out of a change of interval or type, a disabling, a removal, and a rejoin with or without a new interval. The 60 that failed all had a change of interval, a later rejoin, and readings under the last session.

**The cause.** A session's [arrears](../arrears.md) do not pass on to its successor.

**Not fixed.** A fix seems to exist, and was not tried. The registry would pass on the notes of a session that has had no reading since. A session would then need any number of notes.
And a replaced session must then clear only what its own counters account for, or it and its successor would clear the same readings, and hide some that are missing.
